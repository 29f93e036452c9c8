//! A leader's part in folding: it says, a slice at a time, how far its replicas are to go (OVERLAY-3).

use std::ops::ControlFlow;

use rookery_kv::{self as kv, Direction};
use rookery_multiraft::Command;
use rookery_runtime::format::{self, Format};
use rookery_storage::Reach;
use serde_bytes::Bytes;

use crate::Leader;
use crate::leader::OnApply;
use crate::reading::read::disk_error;

/// Other commits wait behind each entry, in the log and in the store.
const SLICES_COST_BYTES_MAX: usize = 1 << 20;
/// What a row costs besides its bytes.
const ROW_OVERHEAD_BYTES: usize = 128;
/// So many entries are in the log at once.
const SLICES_AT_ONCE_MAX: usize = 32;

impl Leader {
    /// Folds the next slices, within these limits, and says what that cost.
    pub async fn fold(&self, (rows_max, cost_bytes_max): (usize, usize)) -> kv::Result<usize> {
        self.await_store().await;
        let view = self.view(&mut *self.lock()?);
        let cost_bytes_max = cost_bytes_max.min(SLICES_COST_BYTES_MAX);
        let slice = move || {
            let (mut slices, mut rows, mut cost_bytes) = (Vec::new(), 0, 0);
            for index in view.state.overlaid().take(SLICES_AT_ONCE_MAX) {
                let ((overlay, rest), mut end) =
                    (view.unfolded(index)?.expect("it is listed"), None);
                view.visit(
                    overlay,
                    &rest,
                    Direction::Forward,
                    Reach::DiskInPassing,
                    |key, entry| {
                        if rows >= rows_max || cost_bytes >= cost_bytes_max {
                            end = Some(key.to_vec());
                            return ControlFlow::Break(());
                        }
                        (rows, cost_bytes) =
                            (rows + 1, cost_bytes + key.len() + entry.len() + ROW_OVERHEAD_BYTES);
                        ControlFlow::Continue(())
                    },
                )?;
                let command = Command::Fold { index, end: end.as_deref().map(Bytes::new) };
                slices.push(format::encode_in(Format::SIX, &command));
                if end.is_some() {
                    break;
                }
            }
            Ok((slices, cost_bytes))
        };
        let (slices, cost_bytes) = self.env.offload(slice).await.map_err(disk_error)?;
        let mut applied = None;
        for command in slices {
            applied = Some(self.propose_locked(&mut *self.lock()?, command, OnApply::Nothing));
        }
        if let Some(applied) = applied {
            applied.await.map_err(|_| kv::Error::LeaderLost)?;
        }
        Ok(cost_bytes)
    }
}
