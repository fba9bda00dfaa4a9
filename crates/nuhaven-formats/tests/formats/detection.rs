//! Alerts and maps under another content type.

use nuhaven_formats::CAP_MEDIA_TYPE;
use nuhaven_formats::detect::{check_empty_xml, describe_uninterpreted, find_specific_type};

use crate::alerts::ALERT;

#[test]
fn only_a_generic_type_is_replaced() {
    let point = r#"{"type": "Point", "coordinates": [1, 2]}"#;
    for (content, content_type, expected) in [
        (ALERT, "Application/XML", Some(CAP_MEDIA_TYPE)),
        (ALERT, "", Some(CAP_MEDIA_TYPE)),
        (ALERT, "text/plain; charset=utf-8", Some("application/cap+xml; charset=utf-8")),
        (point, "application/x-www-form-urlencoded", Some("application/geo+json")),
        (point, "application/json", None),
        (ALERT, "application/vnd.example+xml", None),
        ("Route 9 is closed", "text/plain", None),
        ("", "", None),
    ] {
        assert_eq!(find_specific_type(content.as_bytes(), content_type).as_deref(), expected, "{content_type}");
    }
}

#[test]
fn alert_that_yields_no_attributes_says_why() {
    let element = &ALERT[ALERT.find("<alert").unwrap()..];
    for (content, content_type, expected) in [
        (&*format!("<EDXLDistribution><xmlContent>{element}"), "application/xml", "is inside <EDXLDistribution>"),
        ("<alert><identifier/></alert>", "text/xml", "lacks xmlns"),
        ("<alert xmlns='http://www.incident.com/cap/1.0'/>", CAP_MEDIA_TYPE, "is CAP 1.0"),
        (ALERT, "application/vnd.example+xml", "publish it as application/cap+xml"),
    ] {
        assert!(describe_uninterpreted(content.as_bytes(), content_type).unwrap().contains(expected), "{expected}");
    }
    for content in ["<kml><alert/></kml>", &format!("quoted: {element}"), ""] {
        assert_eq!(describe_uninterpreted(content.as_bytes(), "text/plain"), None);
    }
    assert!(
        check_empty_xml("\u{feff}\n".as_bytes(), "text/xml").is_err() && check_empty_xml(b"", "text/plain").is_ok()
    );
}
