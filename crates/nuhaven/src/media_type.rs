//! The media type of a file, and the text of a payload.

use std::{borrow::Cow, ffi::OsStr, path::Path};

use encoding_rs::{Encoding, UTF_8};
use mime_guess::mime::{CHARSET, Mime};

/// Returns the type for the extension of `path`, or a generic one if that is unknown or ambiguous.
pub fn guess_content_type(path: Option<&Path>, payload: &[u8]) -> &'static str {
    let generic = if str::from_utf8(payload).is_ok() { "text/plain" } else { "application/octet-stream" };
    let extension = path.and_then(Path::extension).and_then(OsStr::to_str).unwrap_or_default().to_lowercase();
    // Formats of emergency management, mapping and weather, and others that `mime_guess` lacks or misnames.
    match extension.as_str() {
        "cap" => "application/cap+xml",
        "edxl" | "cot" | "sld" | "qml" => "application/xml",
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
        "yaml" | "yml" => "application/yaml",
        // Map formats share these extensions with OpenPGP, FrameMaker, MIDI and chemistry files.
        "asc" | "mif" | "mid" | "xyz" | "map" => generic,
        other => mime_guess::from_ext(other).first_raw().unwrap_or(generic),
    }
}

/// Decodes `payload` with the charset of `content_type`, by default UTF-8. Returns `None` if it is not such text.
pub fn decode_text<'a>(payload: &'a [u8], content_type: &str) -> Option<Cow<'a, str>> {
    let find_encoding = |media_type: Mime| Encoding::for_label(media_type.get_param(CHARSET)?.as_str().as_bytes());
    let (text, _, is_malformed) = content_type.parse().ok().and_then(find_encoding).unwrap_or(UTF_8).decode(payload);
    (!is_malformed && !text.contains('\0')).then_some(text)
}
