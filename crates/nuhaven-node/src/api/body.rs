//! Reads and decompresses request bodies, within limits of size and time.

use std::{io::Read, time::Duration};

use axum::body::{Body, HttpBody};
use axum::http::{HeaderMap, HeaderName, header};
use bytes::Bytes;
use flate2::read::{MultiGzDecoder, ZlibDecoder};
use http_body_util::BodyExt;
use nuhaven_client::types::MAX_UPLOAD_TIME_PER_BYTE;
use tokio::time::{Instant, timeout_at};

use super::headers::create_header_error;
use super::{ApiError, ApiResult, run_blocking};

pub const SUPPORTED_ENCODINGS: &str = "gzip, deflate";
const BODY_TIMEOUT: Duration = Duration::from_secs(60);
/// Compression adds framing and a file name to incompressible content.
const MAX_ENCODING_OVERHEAD: usize = 4096;

#[derive(Clone, Copy)]
pub struct BodyLimit {
    /// The body's name in errors.
    pub name: &'static str,
    /// Applies after decompression.
    pub max_size: usize,
}

#[derive(Clone, Copy)]
enum Encoding {
    Gzip,
    Deflate,
}

impl BodyLimit {
    /// Returns the body without its `Content-Encoding`.
    pub async fn read_body(self, headers: &HeaderMap, body: Body) -> ApiResult<Bytes> {
        self.check_framing(headers)?;
        let encoding = parse_encoding(headers)?;
        let bytes = self.read_frames(body, encoding.map_or(0, |_| MAX_ENCODING_OVERHEAD)).await?;
        match encoding {
            None => Ok(bytes),
            Some(Encoding::Gzip) => run_blocking(move || self.decompress(MultiGzDecoder::new(&bytes[..]))).await,
            Some(Encoding::Deflate) => run_blocking(move || self.decompress_zlib(&bytes)).await,
        }
    }

    /// An upper bound of the size that [`Self::read_body`] returns.
    pub fn estimate_size(self, headers: &HeaderMap, body: &Body) -> usize {
        let exact_size = body.size_hint().exact().filter(|_| !headers.contains_key(header::CONTENT_ENCODING));
        exact_size.unwrap_or(u64::MAX).min(self.max_size as u64) as usize
    }

    fn check_framing(self, headers: &HeaderMap) -> ApiResult<()> {
        let name = self.name;
        // Such a body counts as empty, whatever the client sends after the headers.
        if !headers.contains_key(header::CONTENT_LENGTH) && !headers.contains_key(header::TRANSFER_ENCODING) {
            let detail = format!("the {name} needs the header Content-Length, or Transfer-Encoding: chunked");
            return Err(ApiError::new(411, "length_required", detail));
        }
        if headers.contains_key(header::CONTENT_RANGE) {
            return Err(create_header_error(format!("Content-Range is not supported; send the whole {name}")));
        }
        Ok(())
    }

    async fn read_frames(self, mut body: Body, overhead: usize) -> ApiResult<Bytes> {
        let declared_size = body.size_hint().lower();
        self.check_size(declared_size, overhead, "")?;
        let mut buffer = Vec::with_capacity(declared_size as usize);
        let start = Instant::now();
        let get_deadline = |size: usize| start + BODY_TIMEOUT + MAX_UPLOAD_TIME_PER_BYTE * size as u32;
        let create_timeout_error = |_| {
            let detail = format!("the {} did not arrive within {} s", self.name, start.elapsed().as_secs());
            ApiError::new(408, "body_timeout", detail)
        };
        while let Some(frame) =
            timeout_at(get_deadline(buffer.len()), body.frame()).await.map_err(create_timeout_error)?
        {
            let data =
                frame.map_err(|error| ApiError::new(400, "invalid_body", error))?.into_data().unwrap_or_default();
            self.check_size((buffer.len() + data.len()) as u64, overhead, " or more")?;
            buffer.extend_from_slice(&data);
        }
        Ok(buffer.into())
    }

    fn decompress(self, decoder: impl Read) -> ApiResult<Bytes> {
        let mut buffer = Vec::new();
        decoder.take(self.max_size as u64 + 1).read_to_end(&mut buffer).map_err(|error| {
            ApiError::new(
                400,
                "invalid_body",
                format!("the {} does not match its Content-Encoding: {error}", self.name),
            )
        })?;
        self.check_size(buffer.len() as u64, 0, " or more after decompression")?;
        Ok(buffer.into())
    }

    fn decompress_zlib(self, bytes: &[u8]) -> ApiResult<Bytes> {
        let mut decoder = ZlibDecoder::new(bytes);
        let content = self.decompress(&mut decoder)?;
        let suffix_size = bytes.len() as u64 - decoder.total_in();
        if suffix_size > 0 {
            let detail = format!("the {} has {suffix_size} bytes after the end of its deflate stream", self.name);
            return Err(ApiError::new(400, "invalid_body", detail));
        }
        Ok(content)
    }

    pub fn check_size(self, size: u64, overhead: usize, qualifier: &str) -> ApiResult<()> {
        let Self { name, max_size } = self;
        if size <= (max_size + overhead) as u64 {
            return Ok(());
        }
        let detail = format!("{name}_size {size}{qualifier} exceeds max_{name}_size {max_size}");
        Err(ApiError::new(413, "payload_too_large", detail))
    }
}

fn parse_encoding(headers: &HeaderMap) -> ApiResult<Option<Encoding>> {
    let list_codings = |name: HeaderName, ignored: &str| -> Vec<String> {
        let codings = headers.get_all(name).into_iter().flat_map(|value| value.as_bytes().split(|byte| *byte == b','));
        let codings = codings.map(|coding| String::from_utf8_lossy(coding.trim_ascii()).to_ascii_lowercase());
        codings.filter(|coding| !coding.is_empty() && coding != ignored).collect()
    };
    let create_error = |detail| Err(ApiError::new(415, "unsupported_encoding", detail));
    let transfer_codings = list_codings(header::TRANSFER_ENCODING, "").join(", ");
    if !matches!(transfer_codings.as_str(), "" | "chunked") {
        return create_error(format!("Transfer-Encoding {transfer_codings:?} is not supported; use Content-Encoding"));
    }
    match list_codings(header::CONTENT_ENCODING, "identity").join(", ").as_str() {
        "" => Ok(None),
        "gzip" | "x-gzip" => Ok(Some(Encoding::Gzip)),
        "deflate" => Ok(Some(Encoding::Deflate)),
        codings => create_error(format!("Content-Encoding {codings:?} is not one of {SUPPORTED_ENCODINGS}")),
    }
}
