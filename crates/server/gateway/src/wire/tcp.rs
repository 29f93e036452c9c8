//! The settings by which a session chooses how soon a client that has fallen silent is given up.

use std::num::NonZeroU32;

use rookery_backend::settings::Settings;

/// `None` is the node's default.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct TcpSettings {
    pub idle_seconds: Option<NonZeroU32>,
    pub interval_seconds: Option<NonZeroU32>,
    pub probes: Option<NonZeroU32>,
    pub user_timeout_millis: Option<NonZeroU32>,
}

/// Keeps a socket's options in step with its session's settings.
pub struct TcpTuner {
    applied: TcpSettings,
    apply: Box<dyn Fn(TcpSettings) + Send + Sync>,
}

impl TcpTuner {
    pub fn new(apply: impl Fn(TcpSettings) + Send + Sync + 'static) -> TcpTuner {
        TcpTuner { applied: TcpSettings::default(), apply: Box::new(apply) }
    }

    pub fn follow(&mut self, settings: &Settings) {
        let number = |name| settings.explicit(name)?.parse().ok();
        let wanted = TcpSettings {
            idle_seconds: number("tcp_keepalives_idle"),
            interval_seconds: number("tcp_keepalives_interval"),
            probes: number("tcp_keepalives_count"),
            user_timeout_millis: number("tcp_user_timeout"),
        };
        if std::mem::replace(&mut self.applied, wanted) != wanted {
            (self.apply)(wanted);
        }
    }
}
