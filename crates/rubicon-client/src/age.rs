//! How old the state that a read returns may be.
//!
//! Ages use the local clock, because a server that replays old blocks also controls the client's
//! estimate of chain time.

use rubicon_types::TICK_MS;

use crate::{ClaimedBlock, ClientError, Code, get_unix_time_ms, statement_text::format_time};

/// For an older state, a reader asks the other servers too.
const MAX_RECENT_AGE_MS: u64 = 3 * TICK_MS;
/// An older state is stale.
const MAX_AGE_MS: u64 = 30_000;

pub(crate) fn is_recent(chain_time_ms: u64) -> bool {
    get_unix_time_ms().saturating_sub(chain_time_ms) <= MAX_RECENT_AGE_MS
}

/// Fails if the state after `block` is stale at the local time `now_ms`.
pub(crate) fn check_age(block: &ClaimedBlock, now_ms: u64) -> Result<(), ClientError> {
    if now_ms.saturating_sub(block.chain_time_ms) <= MAX_AGE_MS {
        return Ok(());
    }
    let message = format!(
        "the newest proved state is over {} s old: block {} of shard {} has the chain time {}, and \
         the local time is {}. The shard has stopped, a server replays old blocks, or a clock is \
         wrong. To accept that state, pass --allow-stale, or set allow_stale in the API",
        MAX_AGE_MS / 1000,
        block.height,
        block.shard,
        format_time(block.chain_time_ms),
        format_time(now_ms)
    );
    Err(ClientError::new(Code::Unavailable, message))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn state_is_stale_after_30_seconds() {
        let block = ClaimedBlock {
            shard: 2,
            height: 7,
            master_height: 9,
            chain_time_ms: 60_000,
        };
        assert!(check_age(&block, 0).is_ok() && check_age(&block, 90_000).is_ok());
        let message = check_age(&block, 90_001).unwrap_err().message;
        for part in [
            "block 7 of shard 2",
            "00:01:00.000Z",
            "00:01:30.001Z",
            "--allow-stale",
        ] {
            assert!(message.contains(part), "{message}");
        }
    }
}
