//! Stores each page and its cursor in one PostgreSQL transaction.

use std::{sync::Arc, time::Duration};

use anyhow::{Context, Result, ensure};
use rubicon_client::{Bytes, proto::FeedPage};
use rustls::{ClientConfig, RootCertStore, crypto::aws_lc_rs};
use tokio::{task::JoinSet, time::timeout};
use tokio_postgres::{Client, Config, types::Type};
use tokio_postgres_rustls::MakeRustlsConnect;

use crate::{delivery::Sink, entry_arrays::EntryArray};

/// How long a connection attempt or a page may take.
const OPERATION_TIMEOUT: Duration = Duration::from_secs(60);
/// A retraction scans the table.
const RETRACTION_TIMEOUT: Duration = Duration::from_secs(3600);

const SCHEMA_SQL: &str = include_str!("sql/schema.sql");
const INSERT_SQL: &str = include_str!("sql/insert.sql");
const RETRACT_SQL: &str = include_str!("sql/retract.sql");
const SELECT_CURSOR_SQL: &str = r#"SELECT cursor FROM "{table}_cursor""#;
/// It changes no row if another relay has moved the cursor, or the database was restored.
const UPDATE_CURSOR_SQL: &str =
    r#"UPDATE "{table}_cursor" SET cursor = $1, complete_before_ms = $2 WHERE cursor = $3"#;

pub(crate) struct PostgresConfig {
    pub connection: Config,
    /// Has only lower-case letters, digits and underscores.
    pub table: String,
}

pub(crate) struct PostgresSink {
    config: PostgresConfig,
    tls: MakeRustlsConnect,
    session: Option<Session>,
}

struct Session {
    client: Client,
    /// The stored cursor.
    cursor: Bytes,
    /// Dropping it closes the connection.
    _connection: JoinSet<Result<(), tokio_postgres::Error>>,
}

impl PostgresSink {
    pub fn new(config: PostgresConfig) -> Result<Self> {
        let mut roots = RootCertStore::empty();
        roots.add_parsable_certificates(rustls_native_certs::load_native_certs().certs);
        let tls = ClientConfig::builder_with_provider(Arc::new(aws_lc_rs::default_provider()))
            .with_safe_default_protocol_versions()?
            .with_root_certificates(roots)
            .with_no_client_auth();
        Ok(Self {
            config,
            tls: MakeRustlsConnect::new(tls),
            session: None,
        })
    }

    async fn open_session(&self) -> Result<Session> {
        let (client, connection) = self.config.connection.connect(self.tls.clone()).await?;
        let mut tasks = JoinSet::new();
        tasks.spawn(connection);
        // A relay that is cut off in a transaction must not keep the cursor's row locked.
        let timeout_ms = OPERATION_TIMEOUT.as_millis();
        let settings = format!("SET idle_in_transaction_session_timeout = {timeout_ms}");
        client.batch_execute(&settings).await?;
        // A role that may only write rows can use tables that another one has created.
        let cursor_table = self.config.expand_sql(r#""{table}_cursor""#);
        let lookup = "SELECT to_regclass($1::text) IS NULL";
        if client
            .query_one(lookup, &[&cursor_table])
            .await?
            .try_get(0)?
        {
            client
                .batch_execute(&self.config.expand_sql(SCHEMA_SQL))
                .await?;
        }
        let row = (client.query_one(&self.config.expand_sql(SELECT_CURSOR_SQL), &[])).await?;
        Ok(Session {
            cursor: row.try_get::<_, Vec<u8>>(0)?.into(),
            client,
            _connection: tasks,
        })
    }
}

impl PostgresConfig {
    fn expand_sql(&self, template: &str) -> String {
        template.replace("{table}", &self.table)
    }
}

impl Session {
    async fn store_page(
        &mut self,
        config: &PostgresConfig,
        page: FeedPage,
        arrays: &[EntryArray],
    ) -> Result<()> {
        let transaction = self.client.transaction().await?;
        let (next_cursor, time_ms) = (
            &page.next_cursor[..],
            i64::try_from(page.complete_before_ms)?,
        );
        let row_count = transaction
            .execute(
                &config.expand_sql(UPDATE_CURSOR_SQL),
                &[&next_cursor, &time_ms, &&self.cursor[..]],
            )
            .await?;
        ensure!(
            row_count == 1,
            "the cursor in {}_cursor has changed; another relay or receiver may write to that table",
            config.table
        );
        if let Some(master_height) = page.retract_above_master_height {
            let statement = config.expand_sql(RETRACT_SQL);
            (transaction.execute(&statement, &[&i64::try_from(master_height)?])).await?;
        }
        for EntryArray { json, .. } in arrays {
            let statement = config.expand_sql(INSERT_SQL);
            (transaction.query_typed(&statement, &[(json, Type::TEXT)])).await?;
        }
        transaction.commit().await?;
        self.cursor = page.next_cursor;
        Ok(())
    }
}

impl Sink for PostgresSink {
    async fn load_cursor(&mut self) -> Result<Bytes> {
        self.session = None;
        let session = (timeout(OPERATION_TIMEOUT, self.open_session()).await)
            .with_context(|| format!("PostgreSQL did not answer within {OPERATION_TIMEOUT:?}"))?
            .context("cannot open the PostgreSQL tables")?;
        Ok(self.session.insert(session).cursor.clone())
    }

    fn get_max_array_bytes(&self) -> usize {
        usize::MAX
    }

    async fn deliver_page(&mut self, page: FeedPage, arrays: Vec<EntryArray>) -> Result<()> {
        let mut session = self.session.take().context("PostgreSQL is not connected")?;
        let duration = match page.retract_above_master_height {
            Some(_) => RETRACTION_TIMEOUT,
            None => OPERATION_TIMEOUT,
        };
        (timeout(duration, session.store_page(&self.config, page, &arrays)).await)
            .with_context(|| format!("PostgreSQL did not store a page within {duration:?}"))?
            .context("cannot store a page in PostgreSQL")?;
        self.session = Some(session);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use rubicon_client::json::EntryJson;
    use utoipa::PartialSchema;

    use super::*;

    #[test]
    fn every_field_of_an_entry_has_a_column() {
        let schema = serde_json::to_value(EntryJson::schema()).unwrap();
        let fields = schema["properties"].as_object().unwrap().keys();
        for field in fields.filter(|field| *field != "balance") {
            for statement in [SCHEMA_SQL, INSERT_SQL, RETRACT_SQL] {
                let mut words = statement.split([' ', ',', '\n']);
                assert!(words.any(|word| word == field), "{field}: {statement}");
            }
        }
    }
}
