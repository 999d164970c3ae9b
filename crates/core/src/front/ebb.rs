//! Whether clients' packets have stopped coming to a machine that is to go.

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Ebb {
    Unknown,
    Listening,
    Quiet,
}

impl Ebb {
    pub(super) fn listened(&mut self, was_quiet: Option<bool>) {
        if *self == Self::Listening {
            *self = if was_quiet == Some(true) { Self::Quiet } else { Self::Unknown };
        }
    }
}
