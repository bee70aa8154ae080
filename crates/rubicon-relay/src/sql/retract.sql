WITH removed AS (
    DELETE FROM "{table}" WHERE master_height > $1
    RETURNING
        position, id, account, kind, action, outcome, payment_id, counterparty, amount, fee, emitted_amount, change,
        reference, reference_hex, shard, height, master_height, logical_time, chain_time_ms, transfers,
        hold_id, held_amount, hold_expires_at_ms, grant_id, refunded_payment_id
)
INSERT INTO "{table}_retracted" SELECT * FROM removed ON CONFLICT (id) DO NOTHING
