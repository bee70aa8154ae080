//! Starts a gateway process.

use anyhow::{Context, Result};
use rubicon_gateway::{Gateway, GatewayConfig};
use rubicon_node::{NodeSetup, Service};
use rubicon_runtime::Runtime;

pub fn start_gateway(_: &Runtime, setup: &NodeSetup) -> Result<Service> {
    let mut config: GatewayConfig = (setup.config.gateway.clone().try_into())
        .with_context(|| format!("in {}: gateway", setup.config_path.display()))?;
    let port = setup.create_port_config();
    (config.tls, config.peers) = (port.tls, port.peers);
    let listener = setup.bind_api_listener()?;
    let gateway = Gateway::new(setup.describe_chain(), config)?;
    let (api, ready_gateway) = (gateway.acceptor().clone(), gateway.clone());
    let task = async move {
        gateway.serve(listener).await;
        Ok(())
    };
    Ok(Service::new(task, move || ready_gateway.check_readiness()).with_api(api))
}
