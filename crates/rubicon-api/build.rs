//! Generates the gRPC client and server from `proto/rubicon.proto`, without `protoc`.

use std::{env, error::Error, fs, path::PathBuf};

use prost::Message;

fn main() -> Result<(), Box<dyn Error>> {
    println!("cargo::rerun-if-changed=proto/rubicon.proto");
    let descriptors = protox::compile(["rubicon.proto"], ["proto"])?;
    let output_directory = PathBuf::from(env::var("OUT_DIR")?);
    fs::write(
        output_directory.join("rubicon_descriptors.bin"),
        descriptors.encode_to_vec(),
    )?;
    tonic_prost_build::configure()
        .bytes(".")
        .codec_path("crate::codec::ApiCodec")
        .generate_default_stubs(true)
        .compile_fds(descriptors)?;
    Ok(())
}
