//! A bundle has an enum's constants wherever they are used, as `tsc` has a `const enum`'s. So a module may use one before the enum's
//! own module has run, which a cycle brings about. Separate parts therefore take their enums from one that is loaded first.

use std::fmt::Write;

use serde_json::json;

/// Moves a part's enums of constants to the end of `shared`, the text of the part that is imported as `name`. No line moves.
pub fn hoist(text: &mut String, shared: &mut String, name: &str) {
    let mut lines: Vec<String> = text.split('\n').map(Into::into).collect();
    for first in 0..lines.len() {
        let head = lines[first].strip_prefix("var ").and_then(|it| it.split_once(" = /* @__PURE__ */ (("));
        let Some(own) = head.map(|(own, _)| own.to_owned()) else { continue };
        let members = lines[first + 1..].iter().take_while(|line| is_constant_member(line)).count();
        let last = first + members + 2;
        // Several declarations may add to one enum.
        let is_whole = text.matches(&format!("({own} || ")).count() == 1;
        if !is_whole || lines.get(last).is_none_or(|line| *line != format!("}})({own} || {{}});")) {
            continue;
        }
        let (body, export) = (lines[first..=last].join("\n"), format!("enum{}", shared.len()));
        _ = writeln!(shared, "export const {export} = (() => {{\n{body}\nreturn {own};\n}})();");
        lines[first..=last].fill(String::new());
        lines[first] = format!("import {{ {export} as {own} }} from {};", json!(name));
    }
    *text = lines.join("\n");
}

/// `E[E["A"] = 0] = "A";` or `E["A"] = "a";`
fn is_constant_member(line: &str) -> bool {
    let Some((target, value)) = line.strip_suffix(';').and_then(|it| it.split_once("] = ")) else {
        return false;
    };
    let number = value.split_once("] = ").map(|(number, _)| number);
    target.contains("[\"")
        && (serde_json::from_str::<String>(value).is_ok()
            || number.is_some_and(|it| it.parse::<f64>().is_ok()))
}
