//! Block exports, with their buffers charged to the port's byte budget.

use futures::{StreamExt, stream::BoxStream};
use rubicon_api::response_budget::{call_with_budget, charge_current_budget, get_current_budget};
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
        let answer_budget = get_current_budget();
        let budget = ExportBudget {
            window_bytes: UPSTREAM_WINDOW_BYTES,
            reserve_bytes: Box::new(move |total| {
                Ok(call_with_budget(answer_budget.clone(), || {
                    charge_current_budget(total / 3)
                })?)
            }),
        };
        let blocks = self.0.client.export_blocks_with_budget(request, budget);
        // The last block stays buffered after the producer has ended.
        let blocks = (blocks.into_stream()).inspect(move |_| {
            let _permit = &byte_permit;
        });
        Ok(export_permit.attach(blocks))
    }
}
