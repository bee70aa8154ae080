//! The S3 client, against a server that never responds.

use std::time::Duration;

use tempfile::NamedTempFile;
use tokio::{
    io::{AsyncBufReadExt, AsyncWriteExt, BufReader},
    net::TcpListener,
};

use super::*;
use crate::S3Config;

fn write_credentials(file: &NamedTempFile, token: &str) {
    let text = format!("access_key_id = 'a'\nsecret_access_key = 'b'\nsession_token = '{token}'");
    std::fs::write(file, text).unwrap();
}

async fn open_archive() -> (Archive, TcpListener, NamedTempFile) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let file = NamedTempFile::new().unwrap();
    write_credentials(&file, "expired");
    let config = ArchiveConfig::S3(S3Config {
        endpoint: format!("http://{}", listener.local_addr().unwrap()),
        region: "test".into(),
        bucket: "test".into(),
        credentials_file: file.path().into(),
    });
    (Archive::open(&config, Hash::ZERO).unwrap(), listener, file)
}

#[tokio::test]
async fn request_uses_the_renewed_session_token() {
    let (archive, listener, file) = open_archive().await;
    write_credentials(&file, "renewed");
    tokio::spawn(async move { archive.get_object("name").await });
    let mut lines = BufReader::new(listener.accept().await.unwrap().0).lines();
    loop {
        let line = lines.next_line().await.unwrap().unwrap();
        if let Some(token) = line.strip_prefix("x-amz-security-token: ") {
            return assert_eq!(token, "renewed");
        }
    }
}

#[tokio::test]
async fn unanswered_write_fails_after_10_seconds() {
    let (archive, _listener, _file) = open_archive().await;
    let write = archive.create_object("name", "value".into());
    let result = tokio::time::timeout(Duration::from_secs(60), write).await;
    let message = result.unwrap().unwrap_err().to_string();
    assert!(message.contains("no response within 10s"), "{message}");
}

#[tokio::test]
async fn read_with_a_stalled_body_fails_after_10_seconds() {
    let (archive, listener, _file) = open_archive().await;
    let read = tokio::spawn(async move { archive.get_object("name").await });
    let mut lines = BufReader::new(listener.accept().await.unwrap().0).lines();
    while !lines.next_line().await.unwrap().unwrap().is_empty() {}
    let response = b"HTTP/1.1 200 OK\r\ncontent-length: 9\r\n\r\n1";
    lines.get_mut().write_all(response).await.unwrap();
    let result = tokio::time::timeout(Duration::from_secs(60), read).await;
    let message = result.unwrap().unwrap().unwrap_err().to_string();
    assert!(message.contains("no response within 10s"), "{message}");
}
