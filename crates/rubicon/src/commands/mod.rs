//! One module per subcommand, each with an `Arguments` struct and a `run` function.
pub mod audit;
