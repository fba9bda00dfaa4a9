//! The selection of records by their signed fields.

use nuhaven_proto::message::{BoundingBox, Circle, Priority, matches_subject};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::parse_unix_micros;

/// Selects the records that match every field that is set.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct Filter {
    /// Member names, of which one must match.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub senders: Vec<String>,
    /// Media types such as `text/plain` or `image/*`, of which one must match. Case and parameters are ignored.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub content_types: Vec<String>,
    /// The earliest `timestamp`, RFC 3339.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub since: Option<String>,
    /// The exclusive upper bound of `timestamp`, RFC 3339.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub until: Option<String>,
    /// Subjects such as `road/9` or `road/*`, of which one must match. A `*` stands for any text.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub subjects: Vec<String>,
    /// The lowest `priority`.
    #[serde(skip_serializing_if = "Priority::is_routine")]
    #[schema(value_type = String)]
    pub min_priority: Priority,
    /// West, south, east and north of an area that the update's `bbox`, if it has one, must intersect.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<Vec<f64>>)]
    pub bbox: Option<BoundingBox>,
    /// Latitude, longitude and radius in meters of a circle that the update's `bbox`, if it has one, must intersect.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<Vec<f64>>)]
    pub near: Option<Circle>,
}

impl Filter {
    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }

    /// Returns the query parameters of a request with this filter.
    pub fn list_parameters(&self) -> Vec<(&'static str, String)> {
        let Self { senders, content_types, since, until, subjects, min_priority, bbox, near } = self.clone();
        let parameters = [
            ("sender", senders),
            ("content_type", content_types),
            ("since", Vec::from_iter(since)),
            ("until", Vec::from_iter(until)),
            ("subject", subjects),
            ("min_priority", Vec::from_iter((!min_priority.is_routine()).then(|| min_priority.to_string()))),
            ("bbox", Vec::from_iter(bbox.map(|bbox| bbox.to_string()))),
            ("near", Vec::from_iter(near.map(|circle| circle.to_string()))),
        ];
        parameters.into_iter().flat_map(|(name, values)| values.into_iter().map(move |value| (name, value))).collect()
    }

    /// Returns whether this filter selects every record that `other` selects.
    pub fn contains(&self, other: &Self) -> bool {
        let parse_range = |Self { since, until, .. }: &Self| {
            let [since, until] = [since, until].map(|time| time.as_deref().and_then(parse_unix_micros));
            since.unwrap_or(0)..until.unwrap_or(u64::MAX)
        };
        let (range, other_range) = (parse_range(self), parse_range(other));
        contains_values(&self.senders, &other.senders, str::eq)
            && contains_values(&self.content_types, &other.content_types, contains_media_type)
            && range.start <= other_range.start
            && other_range.end <= range.end
            && contains_values(&self.subjects, &other.subjects, matches_subject)
            && self.min_priority <= other.min_priority
            && self.bbox.is_none_or(|outer| other.bbox.is_some_and(|inner| outer.contains(&inner)))
            && self.near.is_none_or(|outer| other.near.is_some_and(|inner| outer.contains(&inner)))
    }
}

/// An empty list selects every value.
fn contains_values(patterns: &[String], values: &[String], contains: fn(&str, &str) -> bool) -> bool {
    patterns.is_empty()
        || !values.is_empty() && values.iter().all(|value| patterns.iter().any(|pattern| contains(pattern, value)))
}

fn contains_media_type(pattern: &str, media_type: &str) -> bool {
    let [pattern, media_type] =
        [pattern, media_type].map(|text| text.split(';').next().unwrap_or_default().trim().to_ascii_lowercase());
    match pattern.strip_suffix("/*") {
        Some(main_type) => main_type == "*" || media_type.split('/').next() == Some(main_type),
        None => pattern == media_type,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn contains_only_equal_or_narrower_filters() {
        for (wider, narrower) in [
            ("{}", r#"{"senders":["a"]}"#),
            (r#"{"senders":["b","a"]}"#, r#"{"senders":["a"]}"#),
            (r#"{"content_types":["Image/*"]}"#, r#"{"content_types":["image/PNG; q=1"]}"#),
            (r#"{"content_types":["*/*"]}"#, r#"{"content_types":["image/*"]}"#),
            (r#"{"since":"2027-01-01T01:00:00+01:00"}"#, r#"{"since":"2027-01-01T00:00:01Z"}"#),
            (r#"{"until":"2027-01-01T00:00:01Z"}"#, r#"{"until":"2027-01-01T01:00:00+01:00"}"#),
            ("{}", r#"{"subjects":["*"]}"#),
            (r#"{"subjects":["road/*"]}"#, r#"{"subjects":["road/9","road/1*"]}"#),
            (r#"{"subjects":["road*"]}"#, r#"{"subjects":["road/*/closed"]}"#),
            (r#"{"min_priority":"important"}"#, r#"{"min_priority":"urgent"}"#),
            ("{}", r#"{"bbox":[1,2,3,4]}"#),
            (r#"{"bbox":[170,-20,-170,0]}"#, r#"{"bbox":[-179,-20,-175,0]}"#),
            ("{}", r#"{"near":[1,2,3]}"#),
            (r#"{"near":[0,0,30000]}"#, r#"{"near":[0.1,0,18000]}"#),
        ] {
            let [wider, narrower] = [wider, narrower].map(|text| serde_json::from_str::<Filter>(text).unwrap());
            assert!(wider.contains(&wider) && narrower.contains(&narrower) && wider.contains(&narrower), "{wider:?}");
            assert!(!narrower.contains(&wider), "{narrower:?}");
        }
    }
}
