//! Block exports, with their buffers charged to the port's byte budget.

use std::sync::Arc;

use futures::{StreamExt, stream::BoxStream};
use parking_lot::Mutex;
use rubicon_client::{
    ClientError, ExportBudget,
    proto::{ExportBlocksRequest, ExportedBlock},
};
use rubicon_listener::Caller;
use tonic::Status;

use crate::Gateway;

/// Small enough that the default byte budget has room for `max_exports` of them.
const UPSTREAM_WINDOW_BYTES: u32 = 512 << 10;

impl Gateway {
    /// Streams blocks for the current caller. The stream fails once its buffers exceed the caller's share.
    pub(crate) fn open_export(
        &self,
        request: ExportBlocksRequest,
    ) -> Result<BoxStream<'static, Result<ExportedBlock, ClientError>>, Status> {
        let export_permit = self.0.limits.admit_export(&request)?;
        let byte_permit = Caller::current().reserve_bytes(UPSTREAM_WINDOW_BYTES as usize)?;
        let byte_permit = Arc::new(Mutex::new(byte_permit));
        let producer_permit = byte_permit.clone();
        let budget = ExportBudget {
            window_bytes: UPSTREAM_WINDOW_BYTES,
            reserve_bytes: Box::new(move |total| Ok(producer_permit.lock().grow_to(total)?)),
        };
        let blocks = self.0.client.export_blocks_with_budget(request, budget);
        // The last block stays buffered after the producer has ended.
        let blocks = (blocks.into_stream()).inspect(move |_| {
            let _permit = &byte_permit;
        });
        Ok(export_permit.attach(blocks))
    }
}
