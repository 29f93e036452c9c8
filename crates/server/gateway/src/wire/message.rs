//! Frames to messages and back, through `pgwire`.

use bytes::{BufMut, BytesMut};
use pgwire::messages::response::{ErrorResponse, NoticeResponse};
use pgwire::messages::{DecodeContext, Message};
use rookery_backend::wire::frame;
use rookery_value::{Error, Notice, Report, Result, text};

use crate::wire::client::violation;

/// The longest text in an error, which may quote a value of any size.
const FIELD_BYTES_MAX: usize = 64 << 10;

pub fn decode<M: Message>(mut body: BytesMut) -> Result<M> {
    let length = body.len() + 4;
    match M::decode_body(&mut body, length, &DecodeContext::default()) {
        Ok(message) if body.is_empty() => Ok(message),
        _ => Err(violation("invalid message format")),
    }
}

/// Splits off a string. `pgwire` would mend one that is not UTF-8, and so change a client's data.
pub fn string(body: &[u8]) -> Result<(&str, &[u8])> {
    let string = std::ffi::CStr::from_bytes_until_nul(body);
    let bytes = string.map_err(|_| violation("invalid string in message"))?.to_bytes();
    Ok((text::utf8(bytes)?, &body[bytes.len() + 1..]))
}

pub trait Output {
    fn send(&mut self, message: impl Message);
    /// CommandComplete.
    fn complete(&mut self, tag: &str);
    fn error(&mut self, severity: &str, error: &Error);
    fn notice(&mut self, notice: &Notice);
    /// DataRow. Text is the same in both formats.
    fn text_row(&mut self, values: &[impl AsRef<[u8]>]);
}

impl Output for BytesMut {
    fn send(&mut self, message: impl Message) {
        let start = self.len();
        // Only a setting of absurd length is too long to send. The client can still SHOW it.
        if message.encode(self).is_err() {
            self.truncate(start);
        }
    }

    fn complete(&mut self, tag: &str) {
        frame(self, b'C', |out| {
            out.put_slice(tag.as_bytes());
            out.put_u8(0);
        });
    }

    fn error(&mut self, severity: &str, error: &Error) {
        self.send(ErrorResponse::new(fields(severity, error)));
    }

    fn notice(&mut self, notice: &Notice) {
        self.send(NoticeResponse::new(fields(notice.severity.as_str(), notice)));
    }

    fn text_row(&mut self, values: &[impl AsRef<[u8]>]) {
        frame(self, b'D', |out| {
            out.put_u16(values.len() as u16);
            for value in values.iter().map(AsRef::as_ref) {
                out.put_u32(value.len() as u32);
                out.put_slice(value);
            }
        });
    }
}

fn fields(severity: &str, report: &Report) -> Vec<(u8, String)> {
    let position = report.position.map(|position| position.to_string());
    let fields = [
        (b'S', Some(severity)),
        (b'V', Some(severity)),
        (b'C', Some(report.state.as_str())),
        (b'M', Some(report.message.as_str())),
        (b'D', report.detail.as_deref()),
        (b'H', report.hint.as_deref()),
        (b'P', position.as_deref()),
        (b'W', report.context.as_deref()),
        (b's', report.schema.as_deref()),
        (b't', report.table.as_deref()),
        (b'c', report.column.as_deref()),
        (b'n', report.constraint.as_deref()),
        (b'R', report.routine.as_deref()),
    ];
    let fit = |text: &str| text[..text.floor_char_boundary(FIELD_BYTES_MAX)].replace('\0', "");
    fields.into_iter().filter_map(|(code, text)| Some((code, fit(text?)))).collect()
}

/// Takes back a BindComplete, if no more than its portal's description has followed it in `output`.
pub fn retract_bind(output: &mut BytesMut) {
    let (mut start, mut bind) = (0, None);
    while let Some(&[tag, a, b, c, d]) = output.get(start..).and_then(<[u8]>::first_chunk) {
        bind = match tag {
            b'2' => Some(start),
            b'T' | b'n' => bind,
            _ => None,
        };
        start += 1 + u32::from_be_bytes([a, b, c, d]) as usize;
    }
    output.truncate(bind.unwrap_or(output.len()));
}
