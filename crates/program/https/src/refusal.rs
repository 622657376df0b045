//! Answers in JSON, as the samples give them.

use bytes::Bytes;
use http::header::{CONNECTION, CONTENT_TYPE};
use http::{HeaderValue, Response, StatusCode};
use serde_json::json;
use tallyguard_sdk::{Code, Error};

/// An answer whose body is JSON.
pub fn json_response(status: StatusCode, json: impl Into<Bytes>) -> Response<Bytes> {
    let mut response = Response::new(json.into());
    *response.status_mut() = status;
    response.headers_mut().insert(CONTENT_TYPE, HeaderValue::from_static("application/json"));
    response
}

/// 400 or 413 if the request is at fault, and otherwise 503.
pub fn status_of(error: &Error) -> StatusCode {
    match error.code() {
        Code::BadRequest => StatusCode::BAD_REQUEST,
        Code::TooLarge => StatusCode::PAYLOAD_TOO_LARGE,
        _ => StatusCode::SERVICE_UNAVAILABLE,
    }
}

/// Of a request that the handler has not seen. It ends the connection, whose next bytes may be anything.
pub(crate) fn refusal(status: StatusCode, error: &str, message: impl ToString) -> Response<Bytes> {
    let body =
        json!({"ok": false, "error": error, "in_doubt": false, "message": message.to_string()});
    let mut response = json_response(status, format!("{body}\n"));
    response.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
    response
}

/// For where hyper has no request to answer.
pub(crate) fn on_the_wire(refusal: &Response<Bytes>) -> Vec<u8> {
    let (status, body) = (refusal.status(), refusal.body());
    let headers = "content-type: application/json\r\nconnection: close\r\ncontent-length";
    [format!("HTTP/1.1 {status}\r\n{headers}: {}\r\n\r\n", body.len()).as_bytes(), body].concat()
}
