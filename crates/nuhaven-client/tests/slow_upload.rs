//! A batch against a server that reads slowly.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use nuhaven_client::types::BatchUpdate;
use nuhaven_client::{BatchOptions, Client};
use serde_json::json;
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::{TcpSocket, TcpStream};
use tokio::time::sleep;

/// Reads a request at 400 kB/s at most, and answers each of its lines.
async fn serve_slowly(socket: TcpStream, batch_count: Arc<AtomicUsize>) -> std::io::Result<()> {
    let (mut socket, mut head) = (BufReader::new(socket), String::new());
    while !head.ends_with("\r\n\r\n") && socket.read_line(&mut head).await? > 0 {}
    batch_count.fetch_add(head.starts_with("POST").into(), Ordering::Relaxed);
    let size = head.lines().find_map(|line| line.strip_prefix("content-length: "));
    let mut body = vec![0; size.map_or(0, |size| size.parse().unwrap())];
    for chunk in body.chunks_mut(40_000) {
        socket.read_exact(chunk).await?;
        sleep(Duration::from_millis(100)).await;
    }
    let line_count = body.iter().filter(|&&byte| byte == b'\n').count().max(1);
    let answers = format!("{}\n", json!({"id": "id", "sender": "sender", "state": "saved"})).repeat(line_count);
    socket.write_all(format!("HTTP/1.1 200 \r\nconnection: close\r\n\r\n{answers}").as_bytes()).await
}

/// The upload takes 40 s, and a request without progress gets 34 s.
#[tokio::test]
async fn batch_whose_upload_progresses_is_sent_once() {
    let socket = TcpSocket::new_v4().unwrap();
    socket.set_recv_buffer_size(64 << 10).and_then(|()| socket.bind("127.0.0.1:0".parse().unwrap())).unwrap();
    let (listener, batch_count) = (socket.listen(16).unwrap(), Arc::new(AtomicUsize::new(0)));
    let client = Client::new(&format!("http://{}", listener.local_addr().unwrap()), "token").unwrap();
    let server_count = batch_count.clone();
    tokio::spawn(async move {
        while let Ok((socket, _)) = listener.accept().await {
            tokio::spawn(serve_slowly(socket, server_count.clone()));
        }
    });
    let mut updates = vec![BatchUpdate { payload: vec![0xff; 60_000].into(), ..BatchUpdate::default() }; 200];
    let options = BatchOptions { timeout: Duration::from_millis(500), ..BatchOptions::default() };
    let receipts = client.publish_batch(&mut updates, options).await.unwrap();
    assert_eq!((receipts.len(), batch_count.load(Ordering::Relaxed)), (200, 1));
}
