//! Framing, headers and content negotiation, against RFC 9110 and RFC 9112.

use std::io::{Read, Write};
use std::net::{Shutdown, TcpStream};
use std::time::Duration;

use flate2::Compression;
use flate2::read::{GzEncoder, ZlibEncoder};
use nuhaven_client::Publication;
use nuhaven_client::types::{END_LINE_HEADER, END_LINE_MEDIA_TYPE};
use reqwest::Method;

use crate::network::{Network, Node, RequestExt, run_async};

const PUBLISH: &str = "POST /v1/messages HTTP/1.1\r\nHost: node";

/// Sends a request with a token, closes the client's half of the connection, and returns the whole response.
fn send_raw_request(node: &Node, head: &str, body: &[u8]) -> String {
    let mut socket = TcpStream::connect(node.config.api.listen).unwrap();
    socket.set_read_timeout(Some(Duration::from_secs(60))).unwrap();
    let head = format!("{head}\r\nAuthorization: Bearer {}\r\n\r\n", node.read_token(0));
    socket.write_all(&[head.as_bytes(), body].concat()).and_then(|()| socket.shutdown(Shutdown::Write)).unwrap();
    std::io::read_to_string(socket).unwrap()
}

#[test]
fn half_closed_request_gets_its_whole_response() {
    let network = Network::start(2, |_| {});
    let node = &network.nodes[0];
    for (head, body, expected_status, expected_text) in [
        ("GET /readyz HTTP/1.0", "", "200", "ready\n"),
        (&format!("{PUBLISH}\r\nContent-Length: 6"), "closed", "201", "saved"),
        (&format!("{PUBLISH}\r\nTransfer-Encoding: Chunked"), "4\r\nopen\r\n0\r\n\r\n", "201", "saved"),
        ("GET /v1/deliveries HTTP/1.1\r\nHost: node", "", "200", "b3Blbg=="),
    ] {
        let response = send_raw_request(node, head, body.as_bytes());
        assert!(response.get(9..12) == Some(expected_status) && response.contains(expected_text), "{head}: {response}");
    }
}

#[test]
fn incomplete_or_ambiguous_request_publishes_nothing() {
    let network = Network::start(2, |_| {});
    let node = &network.nodes[0];
    let expect_refusal = |head: &str, body: &[u8], expected_status: &str| {
        let response = send_raw_request(node, head, body);
        assert_eq!(response.get(9..12), Some(expected_status), "{head} {body:?}: {response}");
        assert!(response.matches("\r\n\r\n").count() == 1, "more than one response: {response}");
    };
    expect_refusal(PUBLISH, b"Route 9 is closed\r\n\r\n", "411");
    expect_refusal("POST /v1/messages HTTP/1.0", b"Route 9 is closed", "411");
    expect_refusal("POST /v1/messages HTTP/1.1\r\nContent-Length: 0", b"", "400");
    for (headers, body, expected_status) in [
        ("Content-Length: 17", "Route 9 is", "400"),
        ("Content-Length: 1\r\nContent-Length: 2", "ab", "400"),
        ("Transfer-Encoding: chunked", "7\r\nRoute 9\r\n", "400"),
        ("Transfer-Encoding: chunked, chunked", "5\r\n0\r\n\r\n\r\n0\r\n\r\n", "415"),
        ("Content-Length: 5\r\nContent-Range: bytes 0-4/17", "Route", "400"),
        ("Content-Length: 0\r\nIdempotency-Key: a\r\nIdempotency-Key: b", "", "400"),
        ("Content-Length: 0\r\nContent-Type: text/plain\r\nContent-Type: text/csv", "", "400"),
        ("Content-Length: 0\r\nAuthorization: Bearer other", "", "400"),
        ("Content-Length: 0\r\nHost: other", "", "400"),
    ] {
        expect_refusal(&format!("{PUBLISH}\r\n{headers}"), body.as_bytes(), expected_status);
    }
    let (payload, level) = (&b"Route 9 is closed"[..], Compression::fast());
    let encoders: [(_, Box<dyn Read>); 2] =
        [("gzip", Box::new(GzEncoder::new(payload, level))), ("deflate", Box::new(ZlibEncoder::new(payload, level)))];
    for (coding, mut encoder) in encoders {
        let mut body = Vec::new();
        encoder.read_to_end(&mut body).unwrap();
        for size in 0..body.len() {
            let head = format!("{PUBLISH}\r\nContent-Encoding: {coding}\r\nContent-Length: {size}");
            expect_refusal(&head, &body[..size], "400");
        }
    }
    let empty_update = run_async(node.create_client().publish(&Publication::new(""))).unwrap();
    assert_eq!(node.get("/v1/deliveries").read_ids(), [empty_update.id]);
}

#[test]
fn accept_is_a_weighted_list_of_media_ranges() {
    const JSON_LINES: &str = "application/x-ndjson";
    const SSE: &str = "text/event-stream";
    let network = Network::start(1, |_| {});
    let get_deliveries = |name, value| network.nodes[0].get("/v1/deliveries").header(name, value).expect_status(200);
    for (accept, expected) in [
        ("*/*", JSON_LINES),
        ("text/html, *; q=.2, */*; q=.2", JSON_LINES),
        ("Text/Event-Stream; charset=utf-8, */*", SSE),
        ("text/event-stream;q=0", JSON_LINES),
        ("text/event-stream;q=0.5, application/x-ndjson", JSON_LINES),
        ("application/x-ndjson; Q=0.1, */*, text/event-stream; q=0.2", SSE),
        ("text/event-stream-v2", JSON_LINES),
        (r#"text/plain; note="a, text/event-stream, b""#, JSON_LINES),
        ("application/x-ndjson;end-line=true", END_LINE_MEDIA_TYPE),
        (r#"application/x-ndjson; charset=utf-8; End-Line="true""#, END_LINE_MEDIA_TYPE),
        ("application/x-ndjson; end-line=true; q=0, */*", JSON_LINES),
        ("application/x-ndjson; end-line=false", JSON_LINES),
    ] {
        let response = get_deliveries("accept", accept);
        assert_eq!(response.headers()["content-type"], expected, "{accept}");
        assert_eq!(response.text().unwrap() == "\n", expected == END_LINE_MEDIA_TYPE, "{accept}");
    }
    assert_eq!(["true", "false"].map(|value| get_deliveries(END_LINE_HEADER, value).text().unwrap()), ["\n", ""]);
}

#[test]
fn refused_token_gets_a_bearer_challenge() {
    let network = Network::start(1, |_| {});
    let node = &network.nodes[0];
    let create_request = || node.request_without_token(Method::POST, "/v1/messages");
    for (request, status, expected_suffix) in [
        (create_request(), 401, ""),
        (create_request().bearer_auth("unknown"), 401, r#", error="invalid_token""#),
        (create_request().bearer_auth(node.read_token(2)), 403, r#", error="insufficient_scope""#),
    ] {
        let expected = format!(r#"Bearer realm="nuhaven"{expected_suffix}"#);
        assert_eq!(request.expect_status(status).headers()["www-authenticate"], expected);
    }
}
