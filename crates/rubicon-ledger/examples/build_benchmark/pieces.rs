//! Builds as a validator does: each piece of every shard in turn, so that no state stays in a cache.

use std::time::Instant;

use rubicon_engine::{BlockInputs, InboundQueue, QueueInputs};
use rubicon_ledger::{PaymentsBlock, PaymentsEngine, PaymentsState, SignedPayment};
use rubicon_types::Limits;

use crate::{Shape, create_engine, create_inputs, get_median, traffic::Traffic};

const TICK_COUNT: u64 = 16;
/// The accounts of all replicas together.
const TOTAL_ACCOUNT_COUNT: usize = 4_000_000;

#[derive(Clone, Copy)]
enum Step {
    /// The externals that arrived between these offsets in a tick of 600 ms.
    Externals(usize, usize),
    Queue,
    Finish,
    /// Makes the block final, and frees it.
    Finalize,
    /// Everything up to `Finish`, in one call.
    Build,
}

const IN_PIECES: &[Step] = &[
    Step::Externals(0, 200),
    Step::Queue,
    Step::Externals(200, 380),
    Step::Externals(380, 520),
    Step::Externals(520, 600),
    Step::Finish,
    Step::Finalize,
];
const IN_ONE_CALL: &[Step] = &[Step::Build, Step::Finalize];

struct Replica {
    state: PaymentsState,
    block: Option<PaymentsBlock>,
}

impl Replica {
    #[inline(never)]
    fn run_step(
        &mut self,
        engine: &PaymentsEngine,
        step: Step,
        (inputs, queue): &(BlockInputs<SignedPayment>, InboundQueue),
    ) -> Result<(), rubicon_engine::BuildError> {
        let state = &mut self.state;
        match step {
            Step::Externals(start_ms, end_ms) => {
                if start_ms == 0 {
                    engine.start_block(state, inputs.chain_time_ms)?;
                }
                let [start, end] =
                    [start_ms, end_ms].map(|offset_ms| inputs.externals.len() * offset_ms / 600);
                engine.add_externals(state, &inputs.externals[start..end], None)?;
            }
            Step::Queue => {
                let inputs = QueueInputs {
                    master_ref: inputs.master_ref,
                    work_budget: inputs.inbound_work_budget,
                };
                engine.add_queue(state, inputs, queue, None)?;
            }
            Step::Finish => self.block = Some(engine.finish_block(state, None)?),
            Step::Build => self.block = Some(engine.build_block(state, inputs, queue, None)?),
            Step::Finalize => {
                state.finalize_oldest();
                self.block = None;
            }
        }
        Ok(())
    }
}

pub fn measure_pieces(shape: Shape) {
    let engine = create_engine(shape.shard_count, 0, Limits::default());
    let mut traffic = Traffic::new(shape.account_count, shape.shard_count);
    let create_replica = |_| Replica {
        state: traffic.create_state(),
        block: None,
    };
    let mut replicas =
        Vec::from_iter((0..TOTAL_ACCOUNT_COUNT / shape.account_count).map(create_replica));
    let mut height = 0;
    for (name, steps) in [("pieces", IN_PIECES), ("one call", IN_ONE_CALL)] {
        let mut times_us = vec![Vec::new(); steps.len()];
        for _ in 0..TICK_COUNT {
            height += 1;
            let inputs = Vec::from_iter(
                replicas
                    .iter()
                    .map(|_| create_inputs(shape, &mut traffic, height)),
            );
            for (&step, times_us) in steps.iter().zip(&mut times_us) {
                for (replica, inputs) in replicas.iter_mut().zip(&inputs) {
                    let start = Instant::now();
                    (replica.run_step(&engine, step, inputs)).expect("the inputs are valid");
                    times_us.push(start.elapsed().as_secs_f64() * 1e6);
                }
            }
        }
        let (mut total_us, mut late_us) = (0.0, 0.0);
        for (step, time_us) in steps.iter().zip(times_us.into_iter().map(get_median)) {
            total_us += time_us;
            if matches!(step, Step::Externals(_, 600) | Step::Finish | Step::Build) {
                late_us += time_us;
            }
        }
        println!(
            "{:14} in {name:8}: {:.2} us per payment; {:6.2} ms per block after the tick",
            shape.name,
            total_us / shape.external_count as f64,
            late_us / 1e3,
        );
    }
}
