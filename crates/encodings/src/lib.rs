//! Holds messages to their recorded encodings. Only tests use this, through [`model::link_messages!`].
//!
//! A recording has a line for every variant of every enum in a message, at any depth: a sample's bytes, and what they mean.

mod samples;

use std::collections::HashSet;
use std::path::Path;

use model::{LinkMessage, ProtocolVersion, Release};

/// The bytes of this version and older ones are final. Raise it when a release ships.
const NEWEST_RELEASED: ProtocolVersion = ProtocolVersion(11);
const RECORD_VARIABLE: &str = "RECORD_ENCODINGS";

/// Panics unless `Message` is encoded as recorded, in each version that this release speaks.
pub fn check<Message: LinkMessage>(crate_dir: &str, name: &str) {
    for version in Release::current().protocols() {
        let folder = Path::new(crate_dir).join(format!("encodings/{version}"));
        let file = folder.join(format!("{name}.txt"));
        let (recorded, actual) =
            (std::fs::read_to_string(&file).unwrap_or_default(), record::<Message>(version));
        if let Some(line) = first_broken_line(&recorded, &actual).filter(|_| version <= NEWEST_RELEASED) {
            panic!(
                "{name} has changed in version {version}, which is released. See \"Changing a message or a format\" in \
                 CONTRIBUTING.md. This is no longer encoded the same:\n{line}"
            );
        }
        if std::env::var_os(RECORD_VARIABLE).is_some() {
            std::fs::create_dir_all(folder).and_then(|()| std::fs::write(file, actual)).unwrap();
        } else {
            assert!(recorded == actual, "{} is out of date. Run scripts/record-encodings", file.display());
        }
    }
}

fn record<Message: LinkMessage>(version: ProtocolVersion) -> String {
    let line = |(sample, meaning): (Message, String)| {
        let bytes = postcard::to_stdvec(&sample).unwrap();
        let (decoded, rest): (Message, _) = postcard::take_from_bytes(&bytes).expect(&meaning);
        assert!(rest.is_empty() && postcard::to_stdvec(&decoded).unwrap() == bytes, "misread: {meaning}");
        format!("{} {meaning}\n", hex::encode(&bytes))
    };
    version.scope(|| samples::of_every_variant().into_iter().map(line).collect())
}

/// Names may change and variants may be appended, but every recorded sample must keep its bytes.
fn first_broken_line<'a>(recorded: &'a str, actual: &'a str) -> Option<&'a str> {
    let (old_words, new_words): (HashSet<_>, HashSet<_>) =
        (words(recorded).collect(), words(actual).collect());
    // Two fields or variants of one type can trade places and leave the bytes alone.
    let has_moved = |(was, is)| was != is && new_words.contains(was) && old_words.contains(is);
    let is_kept =
        |old, new| words(old).next() == words(new).next() && !words(old).zip(words(new)).any(has_moved);
    recorded.lines().find(|old| !actual.lines().any(|new| is_kept(old, new)))
}

fn words(text: &str) -> impl Iterator<Item = &str> {
    text.split(|c: char| !c.is_alphanumeric() && c != '_').filter(|word| !word.is_empty())
}

#[cfg(test)]
mod tests;
