//! Matching patterns with `*` and `?`, by the bit-parallel Shift-And algorithm.
//!
//! A tenant chooses both the patterns and the text. A backtracking matcher takes the product of their lengths, and this a 64th of it.

/// A text that is ready to be matched against many patterns. It is ASCII if it names anything, so `?` stands for one byte.
pub struct Text {
    length: usize,
    words: usize,
    /// For each byte value, a bit set of the lengths of the text's prefixes that end in it.
    ends_in: Vec<u64>,
}

impl Text {
    pub fn new(text: &str) -> Self {
        let (length, words) = (text.len(), text.len() / 64 + 1);
        let mut ends_in = vec![0; 256 * words];
        for (end, byte) in (1..).zip(text.bytes()) {
            for row in [byte, b'?'] {
                ends_in[usize::from(row) * words + end / 64] |= 1 << (end % 64);
            }
        }
        Self { length, words, ends_in }
    }

    pub fn fits(&self, pattern: &str) -> bool {
        // The lengths of the prefixes that fit the pattern so far.
        let mut fitting = vec![0u64; self.words];
        fitting[0] = 1;
        for byte in pattern.bytes() {
            let Some(first) = fitting.iter().position(|word| *word != 0) else { return false };
            if byte == b'*' {
                fitting[first] = u64::MAX << fitting[first].trailing_zeros();
                fitting[first + 1..].fill(u64::MAX);
                continue;
            }
            let mut carry = 0;
            for (word, ends) in fitting.iter_mut().zip(&self.ends_in[usize::from(byte) * self.words..]) {
                (*word, carry) = ((*word << 1 | carry) & ends, *word >> 63);
            }
        }
        fitting[self.length / 64] >> (self.length % 64) & 1 == 1
    }
}

#[test]
fn it_agrees_with_a_backtracking_matcher() {
    let all = |letters: &'static [u8], longest: u32| {
        let word = move |length, number: usize| {
            String::from_iter(
                (0..length).map(|at| letters[number / letters.len().pow(at) % letters.len()] as char),
            )
        };
        (0..=longest).flat_map(move |length| (0..letters.len().pow(length)).map(move |it| word(length, it)))
    };
    // The longer start makes the text cross from one word of bits to the next.
    for start in [String::new(), "a".repeat(62)] {
        for text in all(b"ab", 4).map(|it| start.clone() + &it) {
            let prepared = Text::new(&text);
            for pattern in all(b"ab*?", 4).flat_map(|it| [start.clone() + &it, it]) {
                assert_eq!(
                    prepared.fits(&pattern),
                    wildmatch::WildMatch::new(&pattern).matches(&text),
                    "{pattern} {text}"
                );
            }
        }
    }
}
