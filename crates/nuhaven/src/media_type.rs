//! The media type of a file.

use std::{ffi::OsStr, path::Path};

use nuhaven_formats::{CAP_MEDIA_TYPE, decode_text, detect::is_cap_alert};

/// Returns the type for the extension of `path`, or a generic one if that is unknown or ambiguous.
///
/// A CAP alert is recognized by its root element, as in the console, because its file usually ends in `.xml`.
pub fn guess_content_type(path: Option<&Path>, payload: &[u8]) -> &'static str {
    if is_cap_alert(payload) {
        return CAP_MEDIA_TYPE;
    }
    let generic = if str::from_utf8(payload).is_ok() || decode_text(payload, "").is_some() {
        "text/plain"
    } else {
        "application/octet-stream"
    };
    let extension = path.and_then(Path::extension).and_then(OsStr::to_str).unwrap_or_default().to_lowercase();
    // Formats of emergency management, mapping and weather, and others that `mime_guess` lacks or misnames.
    match extension.as_str() {
        "cap" => CAP_MEDIA_TYPE,
        "xml" | "edxl" | "cot" | "sld" | "qml" => "application/xml",
        "osm" => "application/vnd.openstreetmap.data+xml",
        "topojson" => "application/json",
        "jsonl" | "ndjson" | "geojsonl" => "application/x-ndjson",
        "geojsons" => "application/geo+json-seq",
        "gpkg" => "application/geopackage+sqlite3",
        "shp" => "application/vnd.shp",
        "shx" => "application/vnd.shx",
        "dbf" => "application/vnd.dbf",
        "mvt" => "application/vnd.mapbox-vector-tile",
        "pmtiles" => "application/vnd.pmtiles",
        "geotiff" => "image/tiff",
        "las" => "application/vnd.las",
        "laz" => "application/vnd.laszip",
        "grib" | "grib2" | "grb" | "grb2" => "application/grib",
        "bufr" => "application/bufr",
        "dcm" => "application/dicom",
        "amr" => "audio/amr",
        "m4a" => "audio/mp4",
        "vcf" => "text/vcard",
        "yaml" | "yml" => "application/yaml",
        // Map formats share these extensions with OpenPGP, FrameMaker, MIDI and chemistry files.
        "asc" | "mif" | "mid" | "xyz" | "map" => generic,
        other => mime_guess::from_ext(other).first_raw().unwrap_or(generic),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ALERT: &str = r#"<alert xmlns="urn:oasis:names:tc:emergency:cap:1.2"><note>Zürich</note></alert>"#;

    fn declare_encoding(label: &str) -> String {
        format!("<?xml version='1.0' encoding='{label}'?>\r\n{ALERT}")
    }

    fn list_encoded_alerts() -> [Vec<u8>; 7] {
        [
            ALERT.into(),
            format!("\u{feff}{}", declare_encoding("ISO-8859-1")).into(),
            encoding_rs::WINDOWS_1252.encode(&declare_encoding("ISO-8859-1")).0.into(),
            declare_encoding("UTF-16").into(),
            format!("\u{feff}{}", declare_encoding("UTF-16")).encode_utf16().flat_map(u16::to_be_bytes).collect(),
            declare_encoding("UTF-16LE").encode_utf16().flat_map(u16::to_le_bytes).collect(),
            ALERT.encode_utf16().flat_map(u16::to_be_bytes).collect(),
        ]
    }

    #[test]
    fn cap_alert_is_recognized_under_any_name_and_in_any_encoding() {
        let other_alerts = [
            format!("\n<?xml-stylesheet href='a.xsl'?><!-- <feed> --><!DOCTYPE alert>\n{ALERT}"),
            "<cap:alert xmlns:cap='urn:oasis:names:tc:emergency:cap:1.1'/>".to_owned(),
            "<alert xmlns='http://www.incident.com/cap/1.0'/>".to_owned(),
        ];
        for payload in list_encoded_alerts().into_iter().chain(other_alerts.map(String::into_bytes)) {
            for name in [Some("alert.xml"), Some("alert.txt"), Some("alert"), None] {
                assert_eq!(guess_content_type(name.map(Path::new), &payload), CAP_MEDIA_TYPE, "{name:?} {payload:?}");
            }
        }
    }

    #[test]
    fn document_that_only_mentions_cap_is_plain_xml() {
        for payload in [
            &format!("<feed>{ALERT}</feed>"),
            &format!("quoted: {ALERT}"),
            "<alert/>",
            "<alert xmlns:cap='urn:oasis:names:tc:emergency:cap:1.2'/>",
            "<info xmlns='urn:oasis:names:tc:emergency:cap:1.2'/>",
            "",
        ] {
            assert_eq!(
                guess_content_type(Some(Path::new("a.xml")), payload.as_bytes()),
                "application/xml",
                "{payload}"
            );
        }
    }

    #[test]
    fn charset_parameter_overrides_the_xml_declaration() {
        for payload in list_encoded_alerts() {
            assert!(decode_text(&payload, CAP_MEDIA_TYPE).unwrap().ends_with(ALERT), "{payload:?}");
        }
        let payload = declare_encoding("ISO-8859-1");
        assert_eq!(decode_text(payload.as_bytes(), "text/xml; charset=utf-8").unwrap(), payload);
    }
}
