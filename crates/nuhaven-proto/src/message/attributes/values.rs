//! The attributes that this release defines.
//!
//! | Kind | Attribute | Value |
//! |---|---|---|
//! | 1 | `subject` | 1 to 200 bytes of UTF-8 without control characters |
//! | 2 | `cancel` | empty; needs a subject |
//! | 3 | `expires` | Unix microseconds, `u64` |
//! | 4 | `priority` | one byte: 1 for important, 2 for urgent |
//! | 5 | `bbox` | west, south, east and north in degrees, each an `f64` |
//! | 6 | `file_name` | 1 to 255 bytes of UTF-8 without control characters |
//! | 7 | `payload_encoding` | one byte: 1 for gzip |
//!
//! Numbers are little-endian. A sender can sign any value, so an invalid one reads as absent, at every node alike.

use std::{fmt, str::FromStr};

use serde::{Deserialize, Serialize};

use super::{Attributes, BoundingBox, iter_attributes};

pub const MAX_SUBJECT_SIZE: usize = 200;
pub const MAX_FILE_NAME_SIZE: usize = 255;

const SUBJECT: u8 = 1;
const CANCEL: u8 = 2;
const EXPIRES: u8 = 3;
const PRIORITY: u8 = 4;
const BBOX: u8 = 5;
const FILE_NAME: u8 = 6;
const PAYLOAD_ENCODING: u8 = 7;

#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub enum AttributeError {
    #[error("{name} of {size} bytes is outside the range 1 to {max_size}")]
    TextSize { name: &'static str, size: usize, max_size: usize },
    #[error("{name} contains the control character {character:?}")]
    ControlCharacter { name: &'static str, character: char },
    #[error("cancel needs the subject that it ends")]
    CancelWithoutSubject,
    #[error("expires {0:?} is not an RFC 3339 time with an offset, such as 2027-01-08T05:00:00Z")]
    Expires(String),
    #[error("expected {0}")]
    Syntax(&'static str),
    #[error("{name} {value} is outside the range {min} to {max}")]
    Range { name: &'static str, value: f64, min: f64, max: f64 },
    #[error("south {south} exceeds north {north}; the order is WEST,SOUTH,EAST,NORTH")]
    LatitudeOrder { south: f64, north: f64 },
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Priority {
    #[default]
    Routine,
    Important,
    Urgent,
}

impl Priority {
    pub const ALL: [Self; 3] = [Self::Routine, Self::Important, Self::Urgent];

    pub fn as_str(self) -> &'static str {
        match self {
            Self::Routine => "routine",
            Self::Important => "important",
            Self::Urgent => "urgent",
        }
    }

    pub fn is_routine(&self) -> bool {
        *self == Self::Routine
    }
}

impl FromStr for Priority {
    type Err = AttributeError;

    fn from_str(text: &str) -> Result<Self, AttributeError> {
        let priority = Self::ALL.into_iter().find(|priority| priority.as_str() == text);
        priority.ok_or(AttributeError::Syntax("routine, important or urgent"))
    }
}

impl fmt::Display for Priority {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(self.as_str())
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum PayloadEncoding {
    Gzip = 1,
}

impl FromStr for PayloadEncoding {
    type Err = AttributeError;

    fn from_str(text: &str) -> Result<Self, AttributeError> {
        (text == "gzip").then_some(Self::Gzip).ok_or(AttributeError::Syntax("gzip"))
    }
}

impl fmt::Display for PayloadEncoding {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("gzip")
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct AttributeValues<'a> {
    pub subject: Option<&'a str>,
    pub cancel: bool,
    pub expires_micros: Option<u64>,
    pub priority: Priority,
    pub bbox: Option<BoundingBox>,
    pub file_name: Option<&'a str>,
    pub payload_encoding: Option<PayloadEncoding>,
}

impl<'a> AttributeValues<'a> {
    #[inline]
    pub(in crate::message) fn decode(bytes: &'a [u8]) -> Self {
        let mut values = Self::default();
        iter_attributes(bytes).for_each(|(kind, value)| values.decode_attribute(kind, value));
        values
    }

    fn decode_attribute(&mut self, kind: u8, value: &'a [u8]) {
        let decode_text = |check: fn(&str) -> Result<(), AttributeError>| {
            str::from_utf8(value).ok().filter(|text| check(text).is_ok())
        };
        match (kind, value) {
            (SUBJECT, _) => self.subject = decode_text(check_subject),
            (CANCEL, []) => self.cancel = self.subject.is_some(),
            (EXPIRES, _) => self.expires_micros = value.try_into().ok().map(u64::from_le_bytes),
            (PRIORITY, &[number]) => {
                self.priority = Priority::ALL.get(usize::from(number)).copied().unwrap_or_default()
            }
            (BBOX, _) => {
                if let (&[west, south, east, north], []) = value.as_chunks() {
                    self.bbox = [west, south, east, north].map(f64::from_le_bytes).try_into().ok();
                }
            }
            (FILE_NAME, _) => self.file_name = decode_text(check_file_name),
            (PAYLOAD_ENCODING, &[number]) if number == PayloadEncoding::Gzip as u8 => {
                self.payload_encoding = Some(PayloadEncoding::Gzip);
            }
            _ => {}
        }
    }

    /// Returns whether the update is an entry of the current state at `unix_micros`, unless a later one has its subject.
    pub fn is_current_at(&self, unix_micros: u64) -> bool {
        self.subject.is_some() && !self.cancel && self.expires_micros.is_none_or(|micros| unix_micros < micros)
    }

    /// Equal values have equal encodings, so a retry that states a default has the same request digest.
    pub fn encode(&self) -> Result<Attributes, AttributeError> {
        self.subject.map(check_subject).transpose()?;
        self.file_name.map(check_file_name).transpose()?;
        if self.cancel && self.subject.is_none() {
            return Err(AttributeError::CancelWithoutSubject);
        }
        let expires = self.expires_micros.map(u64::to_le_bytes);
        let priority = (!self.priority.is_routine()).then_some([self.priority as u8]);
        let bbox = self.bbox.map(|bbox| bbox.to_array().map(f64::to_le_bytes));
        let payload_encoding = self.payload_encoding.map(|encoding| [encoding as u8]);
        let values = [
            (SUBJECT, self.subject.map(str::as_bytes)),
            (CANCEL, self.cancel.then_some(&[][..])),
            (EXPIRES, expires.as_ref().map(|bytes| &bytes[..])),
            (PRIORITY, priority.as_ref().map(|bytes| &bytes[..])),
            (BBOX, bbox.as_ref().map(|bytes| bytes.as_flattened())),
            (FILE_NAME, self.file_name.map(str::as_bytes)),
            (PAYLOAD_ENCODING, payload_encoding.as_ref().map(|bytes| &bytes[..])),
        ];
        let attributes = Attributes::new(values.into_iter().filter_map(|(kind, value)| Some((kind, value?))));
        Ok(attributes.expect("the kinds ascend, and valid values fit in MAX_ATTRIBUTES_SIZE"))
    }
}

fn check_subject(text: &str) -> Result<(), AttributeError> {
    check_text("subject", text, MAX_SUBJECT_SIZE)
}

fn check_file_name(text: &str) -> Result<(), AttributeError> {
    check_text("file_name", text, MAX_FILE_NAME_SIZE)
}

pub(super) fn check_text(name: &'static str, text: &str, max_size: usize) -> Result<(), AttributeError> {
    if !(1..=max_size).contains(&text.len()) {
        return Err(AttributeError::TextSize { name, size: text.len(), max_size });
    }
    let control_character = text.chars().find(|character| character.is_control());
    control_character.map_or(Ok(()), |character| Err(AttributeError::ControlCharacter { name, character }))
}
