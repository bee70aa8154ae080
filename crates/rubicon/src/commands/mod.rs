//! One module per subcommand, each with an `Arguments` struct and a `run` function.
pub mod address;
pub mod audit;
pub mod balance;
pub mod close;
pub mod devnet;
pub mod export;
pub mod forward;
pub mod genesis;
pub mod host;
pub mod keygen;
pub mod node_key;
pub mod pay;
pub mod sign;
pub mod statement;
pub mod status;
pub mod trace;
