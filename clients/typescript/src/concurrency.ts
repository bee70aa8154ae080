import Denque from "denque";

/** Wakes the one task that waits for a condition. */
export class Notifier {
  #wake: (() => void) | undefined;

  notify(): void {
    this.#wake?.();
    this.#wake = undefined;
  }

  async waitUntil(condition: () => boolean): Promise<void> {
    while (!condition()) {
      await new Promise<void>((resolve) => {
        this.#wake = resolve;
      });
    }
  }
}

/** Runs a limited number of tasks at a time, in the order of their arrival. */
export class Semaphore {
  readonly #waiting = new Denque<() => void>();

  constructor(private freeCount: number) {}

  async run<Value>(task: () => Promise<Value>): Promise<Value> {
    if (this.freeCount > 0) this.freeCount -= 1;
    else await new Promise<void>((resolve) => this.#waiting.push(resolve));
    try {
      return await task();
    } finally {
      const next = this.#waiting.shift();
      if (next) next();
      else this.freeCount += 1;
    }
  }
}
