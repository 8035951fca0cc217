// The TypeScript SDK's side of driver-protocol.ts.
import { createInterface } from 'node:readline';
import { type PaymentResult, type PaymentStatus, SigningKey, type Wallet } from '../../src/index.js';
import { FileStore, loadClient } from '../../src/node/index.js';
import type { Operation, PaymentReport, Request, Result } from './driver-protocol.js';

let wallet!: Wallet;
let isDiskFull = false;
const controllers = new Map<number, AbortController>();

const describePayment = (payment: PaymentResult | PaymentStatus): PaymentReport => ({
  status: payment.status === 'delivered' ? 'final' : payment.status,
  reason: 'reason' in payment ? payment.reason : undefined,
  duplicate: 'duplicate' in payment ? payment.duplicate : undefined,
});

type Options = { timeoutMillis: number | undefined; signal: AbortSignal };
const handlers: {
  [O in Operation]: (request: Request<O>, options: Options) => Result<O> | Promise<Result<O>>;
} = {
  async open({ client_file, directory, seed, zone, clock_offset_millis }) {
    const getTime = Date.now;
    Date.now = () => getTime() + clock_offset_millis;
    const fileStore = await FileStore.open(directory);
    const store = {
      load: () => fileStore.load(),
      save: (document: string) =>
        isDiskFull ? Promise.reject(new Error('ENOSPC')) : fileStore.save(document),
      instanceId: fileStore.instanceId,
      close: () => fileStore.close(),
    };
    wallet = await (
      await loadClient(client_file)
    ).openWallet({ key: SigningKey.fromSeed(seed), zone, store });
    return { address: wallet.address };
  },
  pay: async ({ recipient, amount, reference }, options) =>
    describePayment(await wallet.pay({ recipient, amount: BigInt(amount), reference }, options)),
  pay_invoice: async ({ uri }, options) => describePayment(await wallet.payInvoice(uri, options)),
  abort({ target }) {
    controllers.get(target)?.abort();
    return {};
  },
  get_payment: async (payment, options) => describePayment(await wallet.getPayment(payment, options)),
  create_invoice: async ({ expires_in_millis }) => ({
    uri: (await wallet.createInvoice({ amount: 1n, reference: 'order', expiresInMillis: expires_in_millis }))
      .uri,
  }),
  list_unresolved: () => ({
    payments: wallet
      .listUnresolvedPayments()
      .map((payment) => ({ ...payment, amount: String(payment.amount) })),
  }),
  get_balance: async ({ offline }, options) => ({
    balance: String(offline ? wallet.getStoredBalance() : await wallet.getBalance(options)),
  }),
  async deposit({ amount, reference, from_seed }, options) {
    await wallet.deposit(
      { amount: BigInt(amount), reference, from: SigningKey.fromSeed(from_seed) },
      options,
    );
    return {};
  },
  async receive({ from, count, timeout_millis }) {
    const amounts: string[] = [];
    const signal = AbortSignal.timeout(timeout_millis);
    for await (const { amount } of wallet.credits.stream({ from: BigInt(from), signal }))
      if (amounts.push(String(amount)) === count) break;
    return { amounts };
  },
  async exit(_, options) {
    await wallet.exit(options);
    return {};
  },
  set_disk_full({ full }) {
    isDiskFull = full;
    return {};
  },
};

async function answerRequest(request: { id: number; op: Operation; timeout_millis?: number }): Promise<void> {
  const { id } = request;
  const controller = new AbortController();
  controllers.set(id, controller);
  try {
    const options = { timeoutMillis: request.timeout_millis, signal: controller.signal };
    console.log(
      JSON.stringify({ id, result: await Promise.resolve(handlers[request.op](request as never, options)) }),
    );
  } catch (error) {
    console.log(JSON.stringify({ id, error: String(error) }));
  }
  controllers.delete(id);
}

for await (const line of createInterface(process.stdin))
  void answerRequest(JSON.parse(line) as Parameters<typeof answerRequest>[0]);
await wallet.close();
