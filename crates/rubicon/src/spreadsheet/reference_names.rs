//! Recognizes the names that banks and accounting programs give to the reference column.

/// A reference is public and meant for the recipient. So `internal`, `your` and `customer`, which
/// can mark the payer's private one, are not listed.
const PREFIXES: &[&str] = &[
    "",
    "payment",
    "payout",
    "transfer",
    "transaction",
    "invoice",
    "remittance",
    "payee",
    "recipient",
    "beneficiary",
];
const STEMS: &[&str] = &[
    "reference",
    "ref",
    "memo",
    "remittanceinformation",
    "remittanceinfo",
];
const SUFFIXES: &[&str] = &["", "number", "no", "text"];

/// Whether a column called `name` plainly holds the reference. Case, spaces, punctuation and a
/// final `(optional)`, `(required)` or `(max ...)` do not matter.
pub fn is_reference_name(name: &str) -> bool {
    let name = name.to_lowercase();
    let (name, remark) = name.split_once('(').unwrap_or((&name, ""));
    if !(remark.is_empty()
        || ["optional", "required", "max"]
            .iter()
            .any(|word| remark.starts_with(word)))
    {
        return false;
    }
    let name = name.replace(|character: char| !character.is_alphanumeric(), "");
    (PREFIXES
        .iter()
        .filter_map(|prefix| name.strip_prefix(prefix)))
    .flat_map(|rest| STEMS.iter().filter_map(move |stem| rest.strip_prefix(stem)))
    .any(|rest| SUFFIXES.contains(&rest))
}
