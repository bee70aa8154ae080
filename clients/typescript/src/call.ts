import { NO_BYTES } from "./encoding.js";
import type { PaymentResult } from "./generated/rubicon_pb.js";
import type { EncodedOrder } from "./orders.js";
import { convertResult, type Result } from "./results.js";

export interface Allocation {
  sequence: bigint;
  flags: number;
}

export interface SignedPayment {
  sequence: bigint;
  id: string;
  payment: Buffer;
}

/** One call of `pay`, or of `cancel` if it has no order. */
export class Call {
  byteCount = 0;
  id = "";
  payment = NO_BYTES;
  /** The gateway's last answer about `payment`. */
  result: PaymentResult | undefined;
  /** For a counter that allows no gaps. */
  exactAllocation: Allocation | undefined;
  /** A payment that is neither stored nor sent. */
  draft: SignedPayment | undefined;
  isAnswered = false;

  constructor(
    readonly key: string,
    readonly order: EncodedOrder | undefined,
    readonly deadline: number,
    private readonly handleAnswer: (answer: Result | Error) => void,
  ) {}

  /** Passes the first answer to the caller, and ignores later ones. */
  setAnswer(answer: Result | Error): void {
    if (this.isAnswered) return;
    this.isAnswered = true;
    this.handleAnswer(answer);
  }

  /** Returns what is known so far. */
  createUndecidedResult(message: string): Result {
    return { ...convertResult(this.key, this.id, this.result), message };
  }
}
