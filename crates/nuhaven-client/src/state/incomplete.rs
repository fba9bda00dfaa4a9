//! The header `Nuhaven-Incomplete`.

use percent_encoding::{AsciiSet, CONTROLS, percent_decode_str, utf8_percent_encode};
use reqwest::header::HeaderMap;

use crate::types::INCOMPLETE_HEADER;

/// The last item if senders without an item may be incomplete too.
const ANY_SENDER: &str = "true";
const SEPARATOR: &str = ", ";
const ESCAPED_BYTES: &AsciiSet = &CONTROLS.add(b' ').add(b',').add(b'%');
/// Reverse proxies accept 4 KiB of headers by default.
const MAX_NAMES_SIZE: usize = 2048;

/// The senders whose entries may be absent from an answer, or outdated.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct IncompleteSenders {
    pub names: Vec<String>,
    /// Any other sender may be incomplete too.
    pub has_others: bool,
}

impl IncompleteSenders {
    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }

    pub fn from_headers(headers: &HeaderMap) -> Self {
        let values = headers.get_all(INCOMPLETE_HEADER).iter().map(|value| value.to_str().unwrap_or(ANY_SENDER));
        let (others, names): (Vec<_>, Vec<_>) =
            values.flat_map(|value| value.split(',')).map(str::trim).partition(|&item| item == ANY_SENDER);
        let names = names.into_iter().map(|name| percent_decode_str(name).decode_utf8_lossy().into_owned()).collect();
        Self { names, has_others: !others.is_empty() }
    }

    /// Returns `None` for a complete answer.
    pub fn to_header_value(&self) -> Option<String> {
        let encode_name = |name: &String| match name.as_str() {
            ANY_SENDER => "%74rue".to_owned(),
            name => utf8_percent_encode(name, ESCAPED_BYTES).to_string(),
        };
        let mut size = 0;
        let mut items = Vec::from_iter(self.names.iter().map(encode_name).take_while(|item| {
            size += item.len() + SEPARATOR.len();
            size <= MAX_NAMES_SIZE
        }));
        items.extend((self.has_others || items.len() < self.names.len()).then(|| ANY_SENDER.to_owned()));
        (!items.is_empty()).then(|| items.join(SEPARATOR))
    }

    /// Returns `None` for a complete answer. The names are unescaped text of the roster.
    pub fn to_warning(&self) -> Option<String> {
        let senders = match (self.names.join(SEPARATOR), self.has_others) {
            _ if self.is_empty() => return None,
            (names, true) if names.is_empty() => String::new(),
            (names, true) => format!(" of {names} and of other senders"),
            (names, false) => format!(" of {names}"),
        };
        Some(format!("this node's current state is incomplete, so entries{senders} may be absent or outdated"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parse_value(senders: &IncompleteSenders) -> IncompleteSenders {
        let header =
            senders.to_header_value().map(|value| (INCOMPLETE_HEADER.parse().unwrap(), value.parse().unwrap()));
        IncompleteSenders::from_headers(&HeaderMap::from_iter(header))
    }

    #[test]
    fn header_keeps_any_name_and_reports_those_beyond_its_size() {
        let names = ["Fire, north", "true", "Zürich 100%", " a"].map(str::to_owned).to_vec();
        for (names, has_others) in [(&names[..], false), (&names, true), (&[], true), (&[], false)] {
            let senders = IncompleteSenders { names: names.to_vec(), has_others };
            assert_eq!(parse_value(&senders), senders);
        }
        let names = Vec::from_iter((0..3000).map(|index| format!("node-{index:04}")));
        let parsed = parse_value(&IncompleteSenders { names: names.clone(), has_others: false });
        assert_eq!(parsed, IncompleteSenders { names: names[..186].to_vec(), has_others: true });
    }
}
