//! A request's headers while its body is awaited. In a map, each takes about 100 bytes, however short it is.

use http::{HeaderMap, HeaderName, HeaderValue};

/// Each name and each value, with a newline after it. Neither can hold one.
pub struct PackedHeaders(Vec<u8>);

impl PackedHeaders {
    pub fn of(headers: HeaderMap) -> Self {
        let lines = headers
            .iter()
            .flat_map(|(name, value)| [name.as_str().as_bytes(), b"\n", value.as_bytes(), b"\n"]);
        Self(Vec::<&[u8]>::from_iter(lines).concat())
    }

    pub fn unpack(self) -> HeaderMap {
        let mut lines = self.0.split(|byte| *byte == b'\n');
        let next = || {
            let name = HeaderName::from_bytes(lines.next()?).ok()?;
            Some((name, HeaderValue::from_bytes(lines.next()?).ok()?))
        };
        std::iter::from_fn(next).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn repeated_empty_and_binary_headers_come_back_whole() {
        let pairs = [("a", &b""[..]), ("b", b"x:\t\xff"), ("a", b"again"), ("c", b"")];
        let headers = HeaderMap::from_iter(pairs.map(|(name, value)| {
            (HeaderName::from_static(name), HeaderValue::from_bytes(value).unwrap())
        }));
        assert_eq!(PackedHeaders::of(headers.clone()).unpack(), headers);
    }
}
