/** Accepts holds, and captures, voids and refunds them. Every call is safe to repeat. */

import { type Action, getAddress, type Payer, Signer } from "rubicon-pay";
import type { Books, Operation, Order } from "./books.js";

/** A hold must last this long, so that there is time to deliver and to capture. */
const MIN_HOLD_DURATION_S = 3600;
const UNPAID_STATUSES = ["failed", "cancelled"];

/** The request is invalid, or conflicts with an earlier one. */
export class RequestError extends Error {}

export class Merchant {
  readonly account: string;

  constructor(
    private readonly key: Uint8Array,
    private readonly payer: Payer,
    private readonly books: Books,
  ) {
    this.account = getAddress(key);
  }

  /** Records an order that the customer has authorized. The customer chose every term, so each is checked. */
  async acceptOrder(id: string, holdId: string, price: bigint): Promise<Order> {
    const { status, payment } = await this.payer.client.getStatus(holdId);
    const terms = payment?.authorize;
    if (status !== "settled" || !payment || !terms) {
      throw new RequestError(`hold_id ${holdId} is ${status}; expected a settled authorization`);
    }
    // The hold started at most 24 hours before the expiry of its payment.
    const endMs = payment.expires_at_ms - 86_400_000 + 1000 * terms.duration_s;
    const problems = Object.entries({
      reference: payment.reference !== id,
      to: terms.to !== this.account,
      amount: BigInt(terms.amount) < price,
      capture_keys: terms.capture_keys != null,
      duration_s: endMs < Date.now() + 1000 * MIN_HOLD_DURATION_S,
    }).filter(([, isWrong]) => isWrong);
    if (problems.length > 0) {
      throw new RequestError(`the hold has a wrong ${problems.map(([name]) => name).join(", ")}`);
    }
    this.books.addOrder({ id, customer: payment.from, hold_id: holdId, held_amount: terms.amount });
    const order = this.#requireOrder(id);
    if (order.hold_id !== holdId) throw new RequestError(`order ${id} has another hold`);
    return order;
  }

  /** Takes `amount` and releases the rest of the hold. An amount of 0 voids it. */
  captureOrder(orderId: string, amount: bigint): Promise<Operation> {
    return this.#runOperation(orderId, `${orderId}/end`, amount > 0n ? "capture" : "void", amount);
  }

  refundOrder(orderId: string, refundId: string, amount: bigint): Promise<Operation> {
    if (amount === 0n) throw new RequestError("amount is 0; expected at least 1");
    return this.#runOperation(orderId, `${orderId}/refund/${refundId}`, "refund", amount);
  }

  /** Finishes what a crash has interrupted. */
  async resumeOperations(): Promise<void> {
    const pending = this.books.listOperations("status", "pending");
    await Promise.all(pending.map((operation) => this.#payOperation(operation)));
  }

  #requireOrder(id: string): Order {
    const order = this.books.findOrder(id);
    if (!order) throw new RequestError(`order ${id} is unknown`);
    return order;
  }

  #findCapture(orderId: string): Operation | undefined {
    const operations = this.books.listOperations("order_id", orderId);
    return operations.find(({ kind, status }) => kind === "capture" && status === "settled");
  }

  /** It does not await before the operation is saved, so concurrent refunds cannot exceed the capture. */
  async #runOperation(
    orderId: string,
    key: string,
    kind: Operation["kind"],
    amount: bigint,
  ): Promise<Operation> {
    const { held_amount } = this.#requireOrder(orderId);
    const operations = this.books.listOperations("order_id", orderId);
    const stored = operations.find((operation) => operation.key === key);
    if (stored && BigInt(stored.amount) !== amount) {
      throw new RequestError(`amount is ${amount}, but an earlier request had ${stored.amount}`);
    }
    if (stored) return stored.status === "pending" ? this.#payOperation(stored) : stored;
    // The chain does not limit refunds.
    const refunded = operations
      .filter(({ kind, status }) => kind === "refund" && !UNPAID_STATUSES.includes(status))
      .reduce((sum, refund) => sum + BigInt(refund.amount), 0n);
    const captured = BigInt(this.#findCapture(orderId)?.amount ?? 0);
    const maxAmount = kind === "refund" ? captured - refunded : BigInt(held_amount);
    if (amount > maxAmount)
      throw new RequestError(`amount is ${amount}; expected at most ${maxAmount}`);
    const operation = {
      key,
      order_id: orderId,
      kind,
      amount: `${amount}`,
      status: "pending",
      payment_id: "",
      decided_at_ms: 0,
    };
    this.books.saveOperation(operation);
    return this.#payOperation(operation);
  }

  /** The result is still `pending` if the chain has not decided in time. */
  async #payOperation(operation: Operation): Promise<Operation> {
    const { key, order_id, kind, amount } = operation;
    const { customer, hold_id } = this.#requireOrder(order_id);
    const payment_id = this.#findCapture(order_id)?.payment_id ?? "";
    const actions: Record<Operation["kind"], Action> = {
      capture: { capture: { hold_id, to: this.account, amount } },
      void: { void: { hold_id } },
      refund: { refund: { payment_id, to: customer, amount } },
    };
    // A capture or void runs on the customer's account.
    const signer = new Signer(this.key, kind === "refund" ? this.account : customer);
    const result = await this.payer.pay({
      idempotencyKey: key,
      signer,
      action: actions[kind],
      reference: order_id,
    });
    if (result.isDebited === null || result.status === "debited") return operation;
    const decided = {
      ...operation,
      status: result.status,
      payment_id: result.id,
      decided_at_ms: Date.now(),
    };
    this.books.saveOperation(decided);
    return decided;
  }
}
