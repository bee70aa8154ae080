WITH added AS (
    INSERT INTO "{table}" (
        id, account, kind, action, outcome, payment_id, counterparty, amount, fee, emitted_amount, change,
        reference, reference_hex, shard, height, master_height, logical_time, chain_time_ms, transfers
    )
    SELECT
        id, account, kind, action, outcome, payment_id, counterparty, amount, fee, emitted_amount, change,
        reference, reference_hex, shard, height, master_height, logical_time, chain_time_ms, transfers
    FROM json_populate_recordset(NULL::"{table}_retracted", $1::json)
    ON CONFLICT (id) DO NOTHING
    RETURNING id
)
DELETE FROM "{table}_retracted" WHERE id IN (SELECT id FROM added)
