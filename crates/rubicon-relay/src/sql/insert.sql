WITH added AS (
    INSERT INTO "{table}" (
        id, account, kind, action, outcome, payment_id, counterparty, amount, fee, emitted_amount, change,
        reference, reference_hex, shard, height, master_height, logical_time, chain_time_ms, transfers,
        hold_id, held_amount, hold_expires_at_ms, grant_id, refunded_payment_id
    )
    SELECT
        id, account, kind, action, outcome, payment_id, counterparty, amount, fee, emitted_amount, change,
        reference, reference_hex, shard, height, master_height, logical_time, chain_time_ms, transfers,
        hold_id, held_amount, hold_expires_at_ms, grant_id, refunded_payment_id
    FROM json_populate_recordset(NULL::"{table}_retracted", $1::json)
    ON CONFLICT (id) DO NOTHING
    RETURNING id
)
DELETE FROM "{table}_retracted" WHERE id IN (SELECT id FROM added)
