CREATE TABLE "{table}" (
    position bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
    id text COLLATE "C" NOT NULL UNIQUE,
    account text COLLATE "C" NOT NULL,
    kind text NOT NULL,
    action text,
    outcome text NOT NULL,
    payment_id text COLLATE "C" NOT NULL,
    counterparty text COLLATE "C",
    amount numeric NOT NULL,
    fee numeric NOT NULL,
    emitted_amount numeric NOT NULL,
    change numeric NOT NULL,
    reference text,
    reference_hex text,
    shard integer NOT NULL,
    height bigint NOT NULL,
    master_height bigint NOT NULL,
    logical_time numeric NOT NULL,
    chain_time_ms bigint NOT NULL,
    transfers jsonb,
    hold_id text COLLATE "C",
    held_amount numeric,
    hold_expires_at_ms bigint,
    grant_id text COLLATE "C",
    refunded_payment_id text COLLATE "C"
);
CREATE INDEX ON "{table}" (account, position);

CREATE TABLE "{table}_retracted" (LIKE "{table}", PRIMARY KEY (id));

CREATE TABLE "{table}_cursor" (cursor bytea NOT NULL, complete_before_ms bigint NOT NULL);
ALTER TABLE "{table}_cursor" REPLICA IDENTITY FULL;
INSERT INTO "{table}_cursor" VALUES ('', 0);
