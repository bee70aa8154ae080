//! Block exports, with their buffers charged to the port's byte budget.

use futures::{StreamExt, stream::BoxStream};
use rubicon_client::{
    ClientError,
    proto::{ExportBlocksRequest, ExportedBlock},
};
use rubicon_listener::{Caller, ReadAccess};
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
        let access = ReadAccess::authorize_export(request.headers_only)?;
        let export_permit = self.0.limits.admit_export(&request)?;
        let byte_permit = Caller::current().reserve_bytes(UPSTREAM_WINDOW_BYTES as usize)?;
        let blocks = (self.0.client).export_blocks_with_window(request, UPSTREAM_WINDOW_BYTES);
        let blocks = (blocks.into_stream()).inspect(move |_| {
            let _permit = &byte_permit;
        });
        Ok(export_permit.attach(access.limit_stream(blocks)))
    }
}
