import assert from 'node:assert/strict';
import { join } from 'node:path';
import { setTimeout as sleep } from 'node:timers/promises';
import { type Invoice, type Nereid, SigningKey, type Wallet } from '../../src/index.js';
import { type TestCluster, waitUntil } from '../support/test-cluster.js';
import { listEntries, openWallet } from '../support/test-wallets.js';
import { Device } from './device.js';
import { DriverExitError, type DriverProcess, type Sdk } from './driver-process.js';
import type { PaymentReport } from './driver-protocol.js';
import { FaultProxy } from './fault-proxy.js';
import { PaymentHistory } from './payment-history.js';
import {
  type Expectation,
  INITIAL_BALANCE,
  PRICE,
  type Scenario,
  type Step,
  type StepFault,
} from './steps.js';
import { LOST_ZONE } from './table.js';

const TIMEOUT_MILLIS = 120_000;
/** For a call that cannot succeed. */
const OFFLINE_TIMEOUT_MILLIS = 500;

export interface ScenarioContext {
  readonly cluster: TestCluster;
  readonly nereid: Nereid;
  readonly treasury: SigningKey;
  readonly chooseSdk: (deviceName: string) => Sdk;
  readonly waitForEvent: () => Promise<void>;
}

/** Runs a scenario's steps, and checks each answer against the chains, which it reads without the proxy. */
export class ScenarioRun {
  readonly #key = SigningKey.generate();
  readonly #devices = new Map<string, Device>();
  readonly #invoices = new Map<string, Invoice>();
  readonly #history = new PaymentHistory();
  readonly #log: string[] = [];
  #shop!: Wallet;

  constructor(
    private readonly scenario: Scenario,
    private readonly context: ScenarioContext,
  ) {}

  async run(): Promise<void> {
    const { cluster } = this.context;
    const { ownerZone = 0, shopZone = 1, steps } = this.scenario;
    const balance = BigInt(INITIAL_BALANCE);
    [this.#shop] = await Promise.all([
      openWallet(cluster, { zone: shopZone, balance }),
      openWallet(cluster, { key: this.#key, zone: ownerZone, balance }),
    ]);
    try {
      for (const step of steps) {
        this.#log.push(JSON.stringify(step));
        await this.#runStep(step, await this.#getDevice(step.on ?? 'phone'));
      }
      for (const { proxy } of this.#devices.values()) await proxy.releaseRequests();
      this.#history.acceptChains(await this.#readPaidReferences());
    } catch (cause) {
      throw new Error(`${String(cause)}\nafter these steps:\n${this.#log.join('\n')}`, { cause });
    } finally {
      for (const device of this.#devices.values()) await Promise.all([device.kill(), device.proxy.stop()]);
    }
  }

  async #runStep(step: Step, device: Device): Promise<void> {
    const { nereid, treasury } = this.context;
    const recipient = this.#shop.address;
    const timeout = { timeout_millis: device.isOnline ? TIMEOUT_MILLIS : OFFLINE_TIMEOUT_MILLIS };
    switch (step.do) {
      case 'pay': {
        const request = {
          ...timeout,
          recipient,
          reference: step.reference,
          amount: String(step.amount ?? PRICE),
        };
        return this.#checkPayment(device, step, (driver) => driver.call('pay', request), step.inject);
      }
      case 'pay-invoice': {
        const request = { ...timeout, uri: this.#invoices.get(step.reference)?.uri ?? '' };
        return this.#checkPayment(device, step, (driver) => driver.call('pay_invoice', request));
      }
      case 'get-payment':
      case 'resolve-payment': {
        const request = { ...timeout, recipient, reference: step.reference };
        let outcome: string;
        for (;;) {
          outcome = await this.#runCall(device, (driver) => driver.call('get_payment', request));
          if (step.do === 'get-payment' || !['unknown', 'pending'].includes(outcome)) break;
          await sleep(1000);
        }
        this.#history.acceptChains(await this.#readPaidReferences());
        this.#history.acceptStatus(device.store, step.reference, getStatus(outcome));
        checkOutcome(outcome, step.expect ?? ['final', 'pending', 'unknown', 'not_found']);
        return;
      }
      case 'list-unresolved': {
        const { payments } = await (await device.getDriver()).call('list_unresolved', {});
        assert.deepEqual(
          payments.map(({ reference }) => reference),
          step.references,
        );
        return;
      }
      case 'get-balance': {
        const { balance } = await (
          await device.getDriver()
        ).call('get_balance', { ...timeout, offline: false });
        assert.equal(BigInt(balance), await this.#computeBalance(device.zone));
        return;
      }
      case 'get-stored-balance': {
        const { balance } = await (
          await device.getDriver()
        ).call('get_balance', { ...timeout, offline: true });
        assert.equal(balance, String(step.balance));
        return;
      }
      case 'deposit': {
        const from_seed = (step.from === 'account' ? this.#key : treasury).exportSeed();
        const request = { ...timeout, amount: String(step.amount), reference: step.reference, from_seed };
        const deposit = (driver: DriverProcess) =>
          driver.call('deposit', request).then(() => ({ status: 'final' }));
        checkOutcome(await this.#runCall(device, deposit, step.inject), step.expect ?? ['final']);
        return;
      }
      case 'receive': {
        const channel = nereid.getChannel({ key: this.#key, zone: device.zone });
        const from = String((await channel.getView()).creditSequence + 1n);
        const driver = await device.getDriver();
        const injection = step.inject && device.proxy.injectFault({ ...step.inject, isPersistent: false });
        const reception = driver.call('receive', { ...timeout, from, count: 1 });
        await Promise.race([injection, reception]);
        await this.#shop.pay({ recipient: channel.address, amount: BigInt(step.amount) });
        assert.deepEqual((await reception).amounts, [String(step.amount)]);
        return;
      }
      case 'exit': {
        await (await device.getDriver()).call('exit', timeout);
        const getPayout = () => nereid.ledger.getAccountBalance(this.#key.publicKey);
        const payout = await waitUntil('the payout', getPayout);
        assert.equal(payout, BigInt(step.payout ?? (await this.#sumChains(device.zone))));
        return;
      }
      case 'create-invoice':
        this.#invoices.set(
          step.reference,
          await this.#shop.createInvoice({ ...step, amount: BigInt(PRICE) }),
        );
        return;
      case 'check-invoice-expiry': {
        const driver = await device.getDriver();
        const startTime = Date.now();
        const { uri } = await driver.call('create_invoice', { expires_in_millis: 120_000 });
        const issuedAt = Number((await nereid.parseInvoice(uri)).expiresAt) - 120_000;
        assert.ok(
          issuedAt >= startTime - 1 && issuedAt <= Date.now(),
          `it is dated ${issuedAt - startTime} ms later`,
        );
        return;
      }
      case 'wait-for-expiry':
        return sleep(Number(this.#invoices.get(step.reference)?.expiresAt) - Date.now());
      case 'set-online':
        device.isOnline = step.isOnline;
        return device.proxy.setOnline(step.isOnline);
      case 'set-disk-full':
        await (await device.getDriver()).call('set_disk_full', { full: step.isFull });
        device.isDiskFull = step.isFull;
        return;
      case 'kill':
        device.clockOffsetMillis = step.clockOffsetMillis ?? device.clockOffsetMillis;
        return device.kill();
      case 'back-up':
        return device.backUp();
      case 'restore-backup':
        return device.restoreBackup();
      case 'release-requests':
        return device.proxy.releaseRequests();
      case 'choose-zone':
        device.zone = step.zone;
        return;
      case 'check-paid':
        assert.deepEqual(await this.#readPaidReferences(), step.references);
        return;
      case 'wait-for-event':
        return this.context.waitForEvent();
      case 'wait-for-seal':
        await waitUntil('the seal', async () => !(await nereid.ledger.listOpenZones()).includes(LOST_ZONE));
        for (let index = 0; index < 20; index++) assert.notEqual(await nereid.chooseZone(), LOST_ZONE);
    }
  }

  async #checkPayment(
    device: Device,
    { reference, expect }: { reference: string; expect?: Expectation },
    pay: (driver: DriverProcess) => Promise<PaymentReport>,
    fault?: StepFault,
  ): Promise<void> {
    const mayThrow = device.isDiskFull;
    const outcome = await this.#runCall(device, pay, fault);
    const canonical = reference.normalize('NFC').trim();
    this.#history.acceptPayment(
      device.store,
      canonical,
      getStatus(outcome),
      await this.#readPaidReferences(),
    );
    const isUndisturbed = device.isOnline && !fault && !mayThrow;
    const statuses = isUndisturbed ? ['final'] : ['final', 'pending', 'unknown', 'not_sent', 'killed'];
    checkOutcome(outcome, expect ?? (mayThrow ? [...statuses, 'error'] : statuses));
  }

  /** Returns the call's outcome in the notation of `Expectation`. */
  async #runCall(
    device: Device,
    call: (driver: DriverProcess) => Promise<PaymentReport>,
    fault?: StepFault,
  ): Promise<string> {
    const driver = await device.getDriver();
    const injection = fault && device.proxy.injectFault({ ...fault, isPersistent: fault.then !== undefined });
    const pendingOutcome = call(driver).then(
      ({ status, reason, duplicate }) => [status, reason, duplicate && 'duplicate'].filter(Boolean).join(':'),
      (error: unknown) => (error instanceof DriverExitError ? 'killed' : `error:${String(error)}`),
    );
    if (injection && fault.then && (await Promise.race([injection, pendingOutcome])) === undefined)
      await (fault.then === 'kill' ? device.kill() : driver.call('abort', { target: driver.lastId }));
    const outcome = await pendingOutcome;
    await device.proxy.clearFault();
    this.#log.push(`  ${outcome}`);
    return outcome;
  }

  async #getDevice(name: string): Promise<Device> {
    const { cluster, chooseSdk } = this.context;
    const device =
      this.#devices.get(name) ??
      new Device(
        chooseSdk(name),
        join(cluster.directory, this.#key.publicKey.slice(0, 16), name),
        this.#key,
        this.scenario.ownerZone ?? 0,
        await FaultProxy.start(cluster.clientJson),
      );
    this.#devices.set(name, device);
    return device;
  }

  #getChannel(zone: number) {
    return this.context.nereid.getChannel({ key: this.#key, zone, useWatchtowers: zone === LOST_ZONE });
  }

  async #readPaidReferences(): Promise<string[]> {
    const zones = new Set([
      this.scenario.ownerZone ?? 0,
      ...[...this.#devices.values()].map(({ zone }) => zone),
    ]);
    const chains = await Promise.all([...zones].map((zone) => listEntries(this.#getChannel(zone).debits)));
    return chains.flat().map(({ reference }) => reference);
  }

  async #computeBalance(zone: number): Promise<bigint> {
    const exit = await this.context.nereid.ledger.findExit(this.#getChannel(zone).address);
    return (await this.#sumChains(zone)) - (exit?.paidTotal ?? 0n);
  }

  async #sumChains(zone: number): Promise<bigint> {
    const { credits, debits } = this.#getChannel(zone);
    const sumAmounts = (entries: readonly { amount: bigint }[]) =>
      entries.reduce((sum, { amount }) => sum + amount, 0n);
    return sumAmounts(await listEntries(credits)) - sumAmounts(await listEntries(debits));
  }
}

const getStatus = (outcome: string): string => outcome.split(':')[0] ?? '';

function checkOutcome(outcome: string, expectation: Expectation): void {
  const matches = (expected: string) =>
    getStatus(outcome) === getStatus(expected) && outcome.includes(expected.split(':')[1] ?? '');
  assert.ok(expectation.some(matches), `the outcome is ${outcome}, expected ${expectation.join(' or ')}`);
}
