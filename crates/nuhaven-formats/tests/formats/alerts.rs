//! CAP alerts.

use nuhaven_formats::cap::AlertSummary;
use nuhaven_formats::{CAP_MEDIA_TYPE, DerivedAttributes, Document};
use nuhaven_proto::message::{MAX_SUBJECT_SIZE, Priority};
use serde_json::{Value, json};

use crate::{assert_refused, derive_bbox, list_saved_forms, parse_document};

pub const ALERT: &str = include_str!("../samples/flood.cap");
pub const POLYGON: &str = "<polygon>47.3,8.5 47.4,8.6 47.5,8.3 47.45,8.25 47.3,8.5</polygon>";
const REFERENCES: &str =
    "</scope><references>b,second,2020-01-02T00:00:00-00:00\n a,first,2020-01-01T00:00:00-00:00</references>";

#[track_caller]
pub fn edit_alert(replacements: &[(&str, &str)]) -> String {
    replacements.iter().fold(ALERT.to_owned(), |text, (old, new)| {
        assert!(text.contains(old), "{old}");
        text.replace(old, new)
    })
}

#[track_caller]
pub fn parse_edited(replacements: &[(&str, &str)]) -> Document {
    parse_document(edit_alert(replacements), CAP_MEDIA_TYPE)
}

pub fn get_info_block() -> &'static str {
    &ALERT[ALERT.find("<info>").unwrap()..ALERT.find("</alert>").unwrap()]
}

#[test]
fn alert_yields_its_attributes_and_features() {
    let expected = DerivedAttributes {
        subject: Some("cap/ema@example.org/flood-1".to_owned()),
        cancel: false,
        expires: "2120-01-09T05:00:00Z".parse().ok(),
        priority: Priority::Urgent,
        bbox: "8.25,47.3,8.6,47.5".parse().ok(),
    };
    assert_eq!(parse_edited(&[]).derive_attributes(), expected);
    let feature = serde_json::to_value(&parse_edited(&[]).into_features().features[0]).unwrap();
    assert_eq!(feature["properties"]["headline"], "Flood in Zürich & Baden");
    assert_eq!(feature["geometry"]["coordinates"][0][1], json!([8.6, 47.4]));
}

#[test]
fn encodings_line_ends_and_prefixes_give_the_same_alert() {
    let prefixed = ALERT.replace('<', "<c:").replace("<c:/", "</c:").replace("<c:?", "<?").replace("xmlns", "xmlns:c");
    let latin_1 = edit_alert(&[("UTF-8", "ISO-8859-1")]).chars().map(|character| character as u8).collect();
    let edited = [
        edit_alert(&[("Zürich &amp; Baden", "Z&#252;rich<!-- and --><![CDATA[ & ]]>Baden")]),
        edit_alert(&[(">Actual<", ">\n  Actual\n<"), (" 47.4,8.6 ", "\n\t47.4,8.6\n")]),
        edit_alert(&[(
            "</alert>",
            "<Signature xmlns='http://www.w3.org/2000/09/xmldsig#'><info/></Signature></alert>",
        )]),
        edit_alert(&[("cap:1.2", "cap:1.1"), ("2020-01-08T06:00:00+01:00", "2020-01-08T05:00:00Z")]),
        prefixed,
    ];
    for content in list_saved_forms(ALERT).into_iter().chain(edited.map(String::into_bytes)).chain([latin_1]) {
        assert_eq!(parse_document(&content, "Application/CAP+xml; a=b"), parse_edited(&[]));
    }
}

#[test]
fn invalid_alert_is_refused_with_the_line_and_the_cause() {
    for (old, new, expected) in [
        ("<scope>Public</scope>", "", "line 2, <alert>: lacks <scope>"),
        ("</scope>", "</scope><scope>Public</scope>", "has 2 <scope> elements"),
        ("Severe", "severe", "line 14, <severity>: \"severe\" is not one of Extreme, Severe"),
        ("Severe", &"é".repeat(9999), "is not one of Extreme"),
        ("expires>", "expire>", "<expire>: is not allowed in <info>"),
        ("<info>", "<info xmlns=''>", "is not in the CAP namespace"),
        ("Baden", "<b>Baden</b>", "<b>: is not allowed in <headline>"),
        ("2020-01-08T06:00:00+01:00", "2020-01-08T06:00:00", "is not a time with an offset"),
        ("flood-1", "flood 1", "without a space or a comma"),
        ("</scope>", "</scope><references>flood-0</references>", "is not SENDER,IDENTIFIER,SENT"),
        ("8.25 47.3,8.5", "8.25", "is not closed"),
        ("47.5,8.3 47.45,8.25 ", "", "has 3 positions"),
        ("47.4,8.6", "147.4,8.6", "latitude 147.4 is outside the range -90 to 90"),
        ("47.4,8.6", "47.4,NaN", "longitude NaN"),
        ("47.4,8.6", "47.4, 8.6", "is not LATITUDE,LONGITUDE"),
        (POLYGON, "<circle>47,8 -1</circle>", "a radius in kilometers"),
        ("&amp;", "&", "not well-formed"),
        ("cap:1.2", "cap:2", "is not an <alert> with xmlns"),
    ] {
        assert_refused(edit_alert(&[(old, new)]), CAP_MEDIA_TYPE, expected);
    }
    let undeclared_latin_1: Vec<_> = ALERT.chars().map(|character| character as u8).collect();
    assert_refused(undeclared_latin_1, CAP_MEDIA_TYPE, "line 17 is not text in the encoding UTF-8");
    assert_eq!(Document::parse(b"<alert xmlns='http://www.incident.com/cap/1.0'/>", CAP_MEDIA_TYPE), Ok(None));
}

#[test]
fn every_time_of_the_schema_is_accepted() {
    for (time, expected) in [
        ("2120-01-08T24:00:00+01:00", "2120-01-08T23:00:00Z".parse().unwrap()),
        ("9999-12-31T23:59:59-00:00", jiff::Timestamp::MAX),
        ("0001-01-01T00:00:00+14:00", jiff::Timestamp::UNIX_EPOCH),
    ] {
        assert_eq!(parse_edited(&[("2120-01-09T06:00:00+01:00", time)]).derive_attributes().expires, Some(expected));
    }
}

#[test]
fn empty_element_is_absent_or_unknown() {
    let empty_elements = "<responseType/><onset> </onset><parameter/><resource></resource><category/></info><info/>";
    assert_eq!(parse_edited(&[("</info>", empty_elements)]), parse_edited(&[]));
    let expires = "2120-01-09T06:00:00+01:00";
    let expected = parse_edited(&[("Immediate", "Unknown"), (&format!("<expires>{expires}</expires>"), "")]);
    assert_eq!(parse_edited(&[("Immediate", ""), (expires, "")]), expected);
    assert_refused(edit_alert(&[("Actual", "")]), CAP_MEDIA_TYPE, "<status>: \"\" is not one of");
}

#[test]
fn hostile_alert_is_refused_or_bounded() {
    let attributes: String = (0..50_000).map(|index| format!(" a{index}=''")).collect();
    let namespaces: String = (0..50_000).map(|index| format!(" xmlns:a{index}='b'")).collect();
    for (old, new, expected) in [
        ("<alert ", "<!DOCTYPE alert [<!ENTITY a 'aa'><!ENTITY b '&a;&a;'>]><alert ".to_owned(), "<!DOCTYPE>"),
        ("<info>", "<a>".repeat(300_000), "too deeply nested"),
        ("<info>", format!("<info{attributes}>"), "attributes"),
        ("<info>", format!("<info{namespaces}>"), "namespaces"),
        (POLYGON, "<circle>0,0 1</circle>".repeat(1001), "limit of 1000"),
        (get_info_block(), get_info_block().repeat(1001), "limit of 1000"),
    ] {
        assert_refused(edit_alert(&[(old, &new)]), CAP_MEDIA_TYPE, expected);
    }
    let nested = format!("<x xmlns='urn:x'>{}{}</x></alert>", "<a>".repeat(60_000), "</a>".repeat(60_000));
    assert_eq!(parse_edited(&[("</alert>", &nested)]), parse_edited(&[]));
}

#[test]
fn priority_follows_urgency_severity_certainty_and_status() {
    for (ratings, expected) in [
        (["Actual", "Immediate", "Extreme", "Unknown"], Priority::Urgent),
        (["Actual", "Expected", "Severe", "Likely"], Priority::Urgent),
        (["Actual", "Expected", "Severe", "Possible"], Priority::Important),
        (["Actual", "Future", "Extreme", "Likely"], Priority::Important),
        (["Actual", "Immediate", "Minor", "Observed"], Priority::Important),
        (["Actual", "Expected", "Moderate", "Observed"], Priority::Routine),
        (["Actual", "Past", "Extreme", "Observed"], Priority::Routine),
        (["Actual", "Immediate", "Extreme", "Unlikely"], Priority::Routine),
        (["Exercise", "Immediate", "Extreme", "Observed"], Priority::Routine),
    ] {
        let replacements: Vec<_> = ["Actual", "Immediate", "Severe", "Observed"].into_iter().zip(ratings).collect();
        assert_eq!(parse_edited(&replacements).derive_attributes().priority, expected, "{ratings:?}");
    }
}

#[test]
fn subject_follows_from_the_status_and_the_own_identifier() {
    for (status, message_type, expected) in [
        ("Actual", "Alert", Some("cap/ema@example.org/flood-1")),
        ("Actual", "Update", Some("cap/ema@example.org/flood-1")),
        ("Actual", "Cancel", Some("cap/ema@example.org/flood-1")),
        ("Test", "Cancel", Some("cap-test/ema@example.org/flood-1")),
        ("Actual", "Ack", None),
    ] {
        let document = parse_edited(&[("</scope>", REFERENCES), ("Actual", status), ("Alert", message_type)]);
        let attributes = document.derive_attributes();
        assert_eq!((attributes.subject.as_deref(), attributes.cancel), (expected, message_type == "Cancel"));
    }
    let [first, second] = ["1", "2"]
        .map(|suffix| parse_edited(&[("flood-1", &("é".repeat(200) + suffix))]).derive_attributes().subject.unwrap());
    assert!(first != second && first.len() <= MAX_SUBJECT_SIZE, "{first}");
}

#[test]
fn scan_equals_the_summary_of_the_parsed_alert() {
    let update = edit_alert(&[("</scope>", REFERENCES), ("Alert", "Update")]);
    let (before_info, info) =
        (&update[update.find("<identifier>").unwrap()..update.find("<info>").unwrap()], get_info_block());
    let edited = [
        ALERT.to_owned(),
        edit_alert(&[("</scope>", REFERENCES), ("Alert", "Ack")]),
        edit_alert(&[("</scope>", "</scope><references/>"), ("Alert", "Cancel")]),
        update.replace("flood-1", "\n f&#108;<!-- x --><![CDATA[<o>]]>&amp;&#xe9;-1 "),
        update.replace('<', "<c:").replace("<c:/", "</c:").replace("<c:?", "<?").replace("xmlns", "xmlns:c"),
        update.replace(
            &format!("{before_info}{info}"),
            &format!("{info}<x xmlns='x'><sender>x</sender></x>{before_info}"),
        ),
    ];
    for content in list_saved_forms(&update).into_iter().chain(edited.map(String::into_bytes)) {
        let Document::Alert(alert) = parse_document(&content, CAP_MEDIA_TYPE) else { panic!("{content:?}") };
        assert_eq!(AlertSummary::scan(&content, CAP_MEDIA_TYPE), Some(alert.summarize()));
    }
    let prefix = &update.as_bytes()[..update.find("<category>").unwrap() + 3];
    assert_eq!(AlertSummary::scan(prefix, CAP_MEDIA_TYPE).unwrap().revised_names.len(), 2);
    assert_eq!(AlertSummary::scan(prefix, "text/xml"), None);
}

#[test]
fn bbox_and_expiry_cover_every_info_block() {
    let derive_with = |old: &str, new: &str| {
        let second_info = get_info_block().replace(old, new) + "</alert>";
        parse_edited(&[("</alert>", &second_info)]).derive_attributes()
    };
    assert_eq!(derive_with("2120", "2121").expires, "2121-01-09T05:00:00Z".parse().ok());
    assert_eq!(derive_with("<expires>2120-01-09T06:00:00+01:00</expires>", "").expires, None);
    assert_eq!(derive_with("47.5,8.3", "48,7").bbox, "7,47.3,8.6,48".parse().ok());
    assert_eq!(derive_with(POLYGON, "<polygon/>").bbox, None);
}

#[test]
fn shapes_may_cross_the_antimeridian_and_contain_a_pole() {
    for (shape, expected) in [
        ("<polygon>-17,179 -17,-179 -16,-178 -17,179</polygon>", [179.0, -17.0, -178.0, -16.0]),
        ("<polygon>-90,-180 -90,180 90,180 90,-180 -90,-180</polygon>", [-180.0, -90.0, 180.0, 90.0]),
        ("<circle>0,180 111.195</circle>", [179.0, -1.0, -179.0, 1.0]),
        ("<circle>60,10 111.195</circle>", [8.0, 59.0, 12.0, 61.0]),
        ("<circle>89.5,10 111.195</circle>", [-180.0, 88.5, 180.0, 90.0]),
        ("<circle>47,8 0</circle>", [8.0, 47.0, 8.0, 47.0]),
    ] {
        let bbox = derive_bbox(&parse_edited(&[(POLYGON, shape)])).unwrap();
        assert_eq!(bbox.map(|degrees| (degrees * 100.0).round() / 100.0), expected, "{shape}");
    }
    let features = parse_edited(&[(POLYGON, "<circle>0,10 111.195</circle>")]).into_features();
    let ring: &Value = &serde_json::to_value(features).unwrap()["features"][0]["geometry"]["coordinates"][0];
    assert_eq!([&ring[0], &ring[12], &ring[48]], [&json!([10.0, 0.999999]), &json!([9.000001, 0.0]), &ring[0]]);
}
