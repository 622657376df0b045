//! The request and the answer with which a connection to a gate begins.

use std::io;
use tallyguard_channel::QUOTE_PATH;
use tokio::io::{AsyncRead, AsyncReadExt};

const MAX_HEAD: usize = 1024;

#[derive(Debug, Clone, PartialEq, Eq)]
pub enum GateRequest {
    /// With its path.
    Quote(String),
    Port(u16),
    Output,
}

impl GateRequest {
    pub(crate) fn head(&self) -> String {
        match self {
            Self::Quote(path) => format!("GET {path} HTTP/1.0\r\n\r\n"),
            Self::Port(port) => format!("CONNECT /ports/{port} HTTP/1.0\r\n\r\n"),
            Self::Output => "GET /output HTTP/1.0\r\n\r\n".into(),
        }
    }
}

/// Anybody can send these bytes.
pub fn parse_opening(head: &[u8]) -> Option<GateRequest> {
    let mut headers = [httparse::EMPTY_HEADER; 32];
    let mut request = httparse::Request::new(&mut headers);
    request.parse(head).ok().filter(httparse::Status::is_complete)?;
    match (request.method?, request.path?) {
        ("GET", "/output") => Some(GateRequest::Output),
        ("GET", path) if path.starts_with(QUOTE_PATH) => Some(GateRequest::Quote(path.into())),
        ("CONNECT", path) => path.strip_prefix("/ports/")?.parse().ok().map(GateRequest::Port),
        _ => None,
    }
}

pub(crate) fn answer_head(status: u16) -> String {
    format!("HTTP/1.0 {status} \r\n\r\n")
}

pub(crate) fn parse_status(head: &[u8]) -> Option<u16> {
    let mut response = httparse::Response::new(&mut []);
    response.parse(head).ok().and(response.code)
}

/// It reads no byte past the head.
pub(crate) async fn read_head(from: &mut (impl AsyncRead + Unpin)) -> io::Result<Vec<u8>> {
    let mut head = Vec::new();
    while !head.ends_with(b"\r\n\r\n") && head.len() < MAX_HEAD {
        head.push(from.read_u8().await?);
    }
    Ok(head)
}
