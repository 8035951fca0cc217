// A driver is one device: a process that holds one wallet of one SDK. It reads a request from each line of its
// standard input, `{"id": 1, "op": "pay", ...}`, runs them concurrently, and writes `{"id": 1, "result": {...}}` or
// `{"id": 1, "error": "..."}`. Amounts and sequences are decimal strings. At the end of its input it closes the wallet.

interface Timed {
  readonly timeout_millis: number;
}

interface PaymentId {
  readonly recipient: string;
  readonly reference: string;
}

/** `status` and `reason` are those of docs/payments.md. */
export interface PaymentReport {
  readonly status: string;
  readonly reason?: string;
  readonly duplicate?: boolean;
}

/** Each operation's request and result. */
export interface Operations {
  /** An empty `directory` is a new device that has only the key. */
  open: [
    { client_file: string; directory: string; seed: string; zone: number; clock_offset_millis: number },
    { address: string },
  ];
  pay: [Timed & PaymentId & { amount: string }, PaymentReport];
  pay_invoice: [Timed & { uri: string }, PaymentReport];
  /** Aborts the running payment with the id `target`, which then answers too. */
  abort: [{ target: number }, object];
  get_payment: [Timed & PaymentId, PaymentReport];
  create_invoice: [{ expires_in_millis: number }, { uri: string }];
  list_unresolved: [object, { payments: (PaymentId & { amount: string })[] }];
  get_balance: [Timed & { offline: boolean }, { balance: string }];
  /** Answers once the deposit is credited. */
  deposit: [Timed & { amount: string; reference: string; from_seed: string }, object];
  /** Streams `count` credits. */
  receive: [Timed & { from: string; count: number }, { amounts: string[] }];
  /** Answers once the ledger has the exit. */
  exit: [Timed, object];
  /** While `full`, the store's writes fail. */
  set_disk_full: [{ full: boolean }, object];
}

export type Operation = keyof Operations;
export type Request<O extends Operation> = Operations[O][0];
export type Result<O extends Operation> = Operations[O][1];
