openapi: 3.1.0
info:
  title: Nereid merchant server
  version: '1'
  description: >-
    The API of `nereid merchant serve`; merchants.md explains it. Amounts are minor units. 64-bit integers are decimal
    strings in responses, and strings or numbers in requests. A request with an unknown field is refused.
servers:
  - url: http://127.0.0.1:7390
paths:
  /v1/invoices:
    post:
      operationId: createInvoice
      description: Create an invoice. A repeat with the same reference, amount, description and shares returns the first.
      security: [{ apiKey: [invoice] }]
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: '#/components/schemas/NewInvoice' } } }
      responses:
        '200':
          description: Success
          content: { application/json: { schema: { $ref: '#/components/schemas/Invoice' } } }
        default: { $ref: '#/components/responses/Error' }
    get:
      operationId: getInvoice
      description: Read an invoice.
      security: [{ apiKey: [read] }]
      parameters:
        - { name: reference, in: query, required: true, schema: { type: string } }
      responses:
        '200':
          description: Success
          content: { application/json: { schema: { $ref: '#/components/schemas/Invoice' } } }
        default: { $ref: '#/components/responses/Error' }
  /v1/invoices/cancel:
    post:
      operationId: cancelInvoice
      description: Cancel an open invoice. A paid one gives 409, and any other is returned unchanged.
      security: [{ apiKey: [invoice] }]
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: '#/components/schemas/InvoiceCancellation' } } }
      responses:
        '200':
          description: Success
          content: { application/json: { schema: { $ref: '#/components/schemas/Invoice' } } }
        default: { $ref: '#/components/responses/Error' }
  /v1/payments:
    get:
      operationId: listPayments
      description: Page through the payments and deposits that the zone signed on these days.
      security: [{ apiKey: [read] }]
      parameters:
        - $ref: '#/components/parameters/from'
        - $ref: '#/components/parameters/to'
        - $ref: '#/components/parameters/timeZone'
        - $ref: '#/components/parameters/after'
        - $ref: '#/components/parameters/limit'
      responses:
        '200':
          description: Success
          content: { application/json: { schema: { $ref: '#/components/schemas/PaymentList' } } }
        default: { $ref: '#/components/responses/Error' }
  /v1/payments/{sequence}:
    get:
      operationId: getPayment
      description: Read a received payment and its receipt from the zone.
      security: [{ apiKey: [read] }]
      parameters:
        - $ref: '#/components/parameters/sequence'
      responses:
        '200':
          description: Success
          content: { application/json: { schema: { $ref: '#/components/schemas/Payment' } } }
        default: { $ref: '#/components/responses/Error' }
  /v1/refunds:
    get:
      operationId: listRefunds
      description: Page through the refunds that the zone signed on these days.
      security: [{ apiKey: [read] }]
      parameters:
        - $ref: '#/components/parameters/from'
        - $ref: '#/components/parameters/to'
        - $ref: '#/components/parameters/timeZone'
        - $ref: '#/components/parameters/after'
        - $ref: '#/components/parameters/limit'
      responses:
        '200':
          description: Success
          content: { application/json: { schema: { $ref: '#/components/schemas/DebitList' } } }
        default: { $ref: '#/components/responses/Error' }
    post:
      operationId: createRefund
      description: Queue a refund, and wait for it to finish.
      security: [{ apiKey: [refund] }]
      parameters:
        - $ref: '#/components/parameters/idempotencyKey'
        - $ref: '#/components/parameters/waitMillis'
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: '#/components/schemas/NewRefund' } } }
      responses:
        '200':
          description: Success
          content: { application/json: { schema: { $ref: '#/components/schemas/OutgoingPayment' } } }
        default: { $ref: '#/components/responses/Error' }
  /v1/refunds/{id}:
    get:
      operationId: getRefund
      description: Read a refund.
      security: [{ apiKey: [read] }]
      parameters:
        - $ref: '#/components/parameters/id'
      responses:
        '200':
          description: Success
          content: { application/json: { schema: { $ref: '#/components/schemas/OutgoingPayment' } } }
        default: { $ref: '#/components/responses/Error' }
  /v1/refunds/{id}/retry:
    post:
      operationId: retryRefund
      description: Queue a failed refund again. Any other refund is unchanged.
      security: [{ apiKey: [refund] }]
      parameters:
        - $ref: '#/components/parameters/id'
        - $ref: '#/components/parameters/waitMillis'
      responses:
        '200':
          description: Success
          content: { application/json: { schema: { $ref: '#/components/schemas/OutgoingPayment' } } }
        default: { $ref: '#/components/responses/Error' }
  /v1/payouts:
    get:
      operationId: listPayouts
      description: Page through all other debits that the zone signed on these days.
      security: [{ apiKey: [read] }]
      parameters:
        - $ref: '#/components/parameters/from'
        - $ref: '#/components/parameters/to'
        - $ref: '#/components/parameters/timeZone'
        - $ref: '#/components/parameters/after'
        - $ref: '#/components/parameters/limit'
      responses:
        '200':
          description: Success
          content: { application/json: { schema: { $ref: '#/components/schemas/DebitList' } } }
        default: { $ref: '#/components/responses/Error' }
    post:
      operationId: createPayout
      description: Queue all the rows, or none.
      security: [{ apiKey: [payout] }]
      parameters:
        - $ref: '#/components/parameters/idempotencyKey'
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: '#/components/schemas/NewPayout' } } }
      responses:
        '200':
          description: Success
          content: { application/json: { schema: { $ref: '#/components/schemas/Payout' } } }
        default: { $ref: '#/components/responses/Error' }
  /v1/payouts/{id}:
    get:
      operationId: getPayout
      description: Read a payout's progress.
      security: [{ apiKey: [read] }]
      parameters:
        - $ref: '#/components/parameters/id'
      responses:
        '200':
          description: Success
          content: { application/json: { schema: { $ref: '#/components/schemas/Payout' } } }
        default: { $ref: '#/components/responses/Error' }
  /v1/payouts/{id}/cancel:
    post:
      operationId: cancelPayout
      description: Have the unpaid rows fail with the reason `cancelled`, and wait for the payout to complete.
      security: [{ apiKey: [payout] }]
      parameters:
        - $ref: '#/components/parameters/id'
        - $ref: '#/components/parameters/waitMillis'
      responses:
        '200':
          description: Success
          content: { application/json: { schema: { $ref: '#/components/schemas/Payout' } } }
        default: { $ref: '#/components/responses/Error' }
  /v1/payouts/{id}/rows:
    get:
      operationId: listPayoutRows
      description: Read a payout's rows.
      security: [{ apiKey: [read] }]
      parameters:
        - $ref: '#/components/parameters/id'
      responses:
        '200':
          description: Success
          content: { application/json: { schema: { $ref: '#/components/schemas/PayoutRows' } } }
        default: { $ref: '#/components/responses/Error' }
  /v1/subscriptions:
    post:
      operationId: createSubscription
      description: Charge a mandate once in each of its periods, and wait for the first charge. Its label must be the Idempotency-Key.
      security: [{ apiKey: [charge] }]
      parameters:
        - $ref: '#/components/parameters/idempotencyKey'
        - $ref: '#/components/parameters/waitMillis'
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: '#/components/schemas/NewSubscription' } } }
      responses:
        '200':
          description: Success
          content: { application/json: { schema: { $ref: '#/components/schemas/Grant' } } }
        default: { $ref: '#/components/responses/Error' }
  /v1/subscriptions/{id}:
    get:
      operationId: getSubscription
      description: Read a subscription and its latest charges.
      security: [{ apiKey: [read] }]
      parameters:
        - $ref: '#/components/parameters/id'
      responses:
        '200':
          description: Success
          content: { application/json: { schema: { $ref: '#/components/schemas/Grant' } } }
        default: { $ref: '#/components/responses/Error' }
  /v1/subscriptions/{id}/retry:
    post:
      operationId: retrySubscription
      description: Queue the current period's charge again if it has failed, and wait for it.
      security: [{ apiKey: [charge] }]
      parameters:
        - $ref: '#/components/parameters/id'
        - $ref: '#/components/parameters/waitMillis'
      responses:
        '200':
          description: Success
          content: { application/json: { schema: { $ref: '#/components/schemas/Grant' } } }
        default: { $ref: '#/components/responses/Error' }
  /v1/subscriptions/{id}/cancel:
    post:
      operationId: cancelSubscription
      description: End the mandate, and wait for that.
      security: [{ apiKey: [charge] }]
      parameters:
        - $ref: '#/components/parameters/id'
        - $ref: '#/components/parameters/waitMillis'
      responses:
        '200':
          description: Success
          content: { application/json: { schema: { $ref: '#/components/schemas/Grant' } } }
        default: { $ref: '#/components/responses/Error' }
  /v1/holds:
    post:
      operationId: createHold
      description: Verify that a hold reserves the amount, and follow it. Its label must be the Idempotency-Key. One with another amount or too short a lifetime is voided.
      security: [{ apiKey: [charge] }]
      parameters:
        - $ref: '#/components/parameters/idempotencyKey'
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: '#/components/schemas/NewHold' } } }
      responses:
        '200':
          description: Success
          content: { application/json: { schema: { $ref: '#/components/schemas/Grant' } } }
        default: { $ref: '#/components/responses/Error' }
  /v1/holds/{id}:
    get:
      operationId: getHold
      description: Read a hold and its captures.
      security: [{ apiKey: [read] }]
      parameters:
        - $ref: '#/components/parameters/id'
      responses:
        '200':
          description: Success
          content: { application/json: { schema: { $ref: '#/components/schemas/Grant' } } }
        default: { $ref: '#/components/responses/Error' }
  /v1/holds/{id}/captures:
    post:
      operationId: captureHold
      description: Queue a capture, and wait for it. A hold has at most 100.
      security: [{ apiKey: [charge] }]
      parameters:
        - $ref: '#/components/parameters/id'
        - $ref: '#/components/parameters/idempotencyKey'
        - $ref: '#/components/parameters/waitMillis'
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: '#/components/schemas/NewCapture' } } }
      responses:
        '200':
          description: Success
          content: { application/json: { schema: { $ref: '#/components/schemas/Charge' } } }
        default: { $ref: '#/components/responses/Error' }
  /v1/holds/{id}/void:
    post:
      operationId: voidHold
      description: Release the rest after the queued captures, and wait for that.
      security: [{ apiKey: [charge] }]
      parameters:
        - $ref: '#/components/parameters/id'
        - $ref: '#/components/parameters/waitMillis'
      responses:
        '200':
          description: Success
          content: { application/json: { schema: { $ref: '#/components/schemas/Grant' } } }
        default: { $ref: '#/components/responses/Error' }
  /v1/events:
    get:
      operationId: listEvents
      description: Page through the events, in order. Sequences rise, with gaps.
      security: [{ apiKey: [read] }]
      parameters:
        - $ref: '#/components/parameters/after'
        - $ref: '#/components/parameters/limit'
      responses:
        '200':
          description: Success
          content: { application/json: { schema: { $ref: '#/components/schemas/Events' } } }
        default: { $ref: '#/components/responses/Error' }
  /v1/dead-letters:
    get:
      operationId: listDeadLetters
      description: Page through the events that the endpoint has rejected.
      security: [{ apiKey: [read] }]
      parameters:
        - $ref: '#/components/parameters/after'
        - $ref: '#/components/parameters/limit'
      responses:
        '200':
          description: Success
          content: { application/json: { schema: { $ref: '#/components/schemas/DeadLetters' } } }
        default: { $ref: '#/components/responses/Error' }
  /v1/dead-letters/replay:
    post:
      operationId: replayDeadLetters
      description: Retry every dead letter now.
      security: [{ apiKey: [webhook] }]
      responses:
        '200':
          description: Success
          content: { application/json: { schema: { $ref: '#/components/schemas/Count' } } }
        default: { $ref: '#/components/responses/Error' }
  /v1/dead-letters/{sequence}:
    delete:
      operationId: deleteDeadLetter
      description: Stop retrying an event.
      security: [{ apiKey: [webhook] }]
      parameters:
        - $ref: '#/components/parameters/sequence'
      responses:
        '200':
          description: Success
          content: { application/json: { schema: { $ref: '#/components/schemas/Count' } } }
        default: { $ref: '#/components/responses/Error' }
  /v1/balance:
    get:
      operationId: getBalance
      description: Read the balance that the zone's signed states prove.
      security: [{ apiKey: [read] }]
      responses:
        '200':
          description: Success
          content: { application/json: { schema: { $ref: '#/components/schemas/Balance' } } }
        default: { $ref: '#/components/responses/Error' }
  /v1/summaries/{date}:
    get:
      operationId: getSummary
      description: Read a day's totals from the signed states.
      security: [{ apiKey: [read] }]
      parameters:
        - { name: date, in: path, required: true, schema: { type: string, format: date } }
        - $ref: '#/components/parameters/timeZone'
      responses:
        '200':
          description: Success
          content: { application/json: { schema: { $ref: '#/components/schemas/DailySummary' } } }
        default: { $ref: '#/components/responses/Error' }
  /v1/status:
    get:
      operationId: getStatus
      description: Read this server's role, and the leader's progress.
      security: [{ apiKey: [read] }]
      responses:
        '200':
          description: Success
          content: { application/json: { schema: { $ref: '#/components/schemas/Status' } } }
        default: { $ref: '#/components/responses/Error' }
  /healthz:
    get:
      operationId: checkHealth
      description: For a load balancer. It needs no API key.
      responses:
        '200': { description: 'The database and the zone answer, and a leader records the credits.' }
        default: { $ref: '#/components/responses/Error' }
webhooks:
  event:
    post:
      description: One event, or a list if `--webhook-batch-size` is above 1.
      parameters:
        - { name: webhook-id, in: header, required: true, schema: { type: string } }
        - { name: webhook-timestamp, in: header, required: true, schema: { type: string } }
        - { name: webhook-signature, in: header, required: true, schema: { type: string } }
      requestBody:
        content:
          application/json:
            schema:
              oneOf: [{ $ref: '#/components/schemas/Event' }, { $ref: '#/components/schemas/Events' }]
      responses:
        2XX: { description: Every event is stored. }
components:
  securitySchemes:
    apiKey: { type: http, scheme: bearer, description: From `nereid merchant create-key`. }
  parameters:
    idempotencyKey:
      name: Idempotency-Key
      in: header
      required: true
      description: It becomes the id, and never expires. The payer of a refunded payment sees it.
      schema: { type: string, pattern: '^[\w-][\w.-]{0,55}$' }
    waitMillis: { name: wait_millis, in: query, schema: { type: integer, minimum: 0, maximum: 30000, default: 5000 } }
    id: { name: id, in: path, required: true, schema: { type: string } }
    sequence: { name: sequence, in: path, required: true, schema: { type: integer, minimum: 1 } }
    from: { name: from, in: query, required: true, schema: { type: string, format: date } }
    to: { name: to, in: query, description: 'The last day, which is `from` by default.', schema: { type: string, format: date } }
    timeZone: { name: time_zone, in: query, schema: { type: string, default: UTC } }
    after: { name: after, in: query, schema: { type: integer, minimum: 0, default: 0 } }
    limit: { name: limit, in: query, schema: { type: integer, minimum: 1, maximum: 1000, default: 100 } }
  responses:
    Error:
      description: A 4xx has changed nothing. After a 429, a 503 or no answer, repeat the request.
      content: { application/json: { schema: { $ref: '#/components/schemas/Error' } } }
  schemas:
    Integer: { type: [string, integer], pattern: '^-?\d+$' }
    Error:
      type: object
      required: [code, message]
      properties:
        code: { enum: [malformed, request_too_large, unauthorized, forbidden, daily_limit_exceeded, not_found, conflict, overloaded, unavailable] }
        message: { type: string }
    NewInvoice:
      type: object
      required: [reference, amount]
      properties:
        reference: { type: string, description: At most 128 bytes. }
        amount: { $ref: '#/components/schemas/Integer' }
        description: { type: string, description: At most 256 bytes. }
        expires_in_seconds: { type: integer, minimum: 1, maximum: 31622400, default: 900 }
        shares: { $ref: '#/components/schemas/Shares' }
    Shares:
      type: array
      description: The parts of `amount` that go to other channels. The merchant gets the rest.
      minItems: 1
      maxItems: 15
      items:
        type: object
        required: [recipient, amount]
        properties:
          recipient: { type: string }
          amount: { $ref: '#/components/schemas/Integer' }
    SplitMember:
      type: object
      required: [index, count, hash]
      properties:
        index: { type: integer }
        count: { type: integer }
        hash: { type: string, description: The `split_hash` of its invoice. }
    Invoice:
      type: object
      required: [reference, amount, description, expires_at, status]
      properties:
        reference: { type: string }
        amount: { $ref: '#/components/schemas/Integer' }
        description: { type: string }
        expires_at: { type: string, format: date-time }
        status: { enum: [open, paid, expired, cancelled] }
        cancelled_at: { type: string, format: date-time }
        payment_sequence: { $ref: '#/components/schemas/Integer' }
        shares: { $ref: '#/components/schemas/Shares' }
        split_hash: { type: string }
        uri: { type: string, description: What the shopper pays. Absent in events. }
    InvoiceCancellation:
      type: object
      required: [reference]
      properties:
        reference: { type: string }
    Payment:
      type: object
      required: [type, sequence, time, id, reference, amount, decimal_amount, status]
      properties:
        type: { enum: [payment_received, refund_received, deposit, reclaim, ledger_credit] }
        sequence: { $ref: '#/components/schemas/Integer' }
        time: { type: string, format: date-time }
        id: { type: string }
        counterparty: { type: string }
        reference: { type: string, description: The payer's text. It may hold any character. }
        amount: { $ref: '#/components/schemas/Integer' }
        decimal_amount: { type: string }
        status: { enum: [final] }
        refunded_payment_id: { type: string }
        split: { $ref: '#/components/schemas/SplitMember' }
        grant_id: { type: string, description: 'The device, mandate or hold under which it was signed.' }
        receipt: { type: object, description: For `nereid receipt verify`. Absent in events and lists. }
    PaymentList:
      type: object
      required: [entries]
      properties:
        entries: { type: array, items: { $ref: '#/components/schemas/Payment' } }
        next_after: { $ref: '#/components/schemas/Integer' }
    Debit:
      type: object
      required: [type, sequence, time, id, counterparty, reference, amount, decimal_amount, status]
      properties:
        type: { enum: [refund_sent, payment_sent, withdrawal] }
        sequence: { $ref: '#/components/schemas/Integer' }
        time: { type: string, format: date-time }
        id: { type: string, description: The `transfer_id` of its request. }
        counterparty: { type: string }
        reference: { type: string }
        amount: { $ref: '#/components/schemas/Integer' }
        decimal_amount: { type: string, description: 'Negative, as `amount` is.' }
        status: { enum: [final, pending, withdrawal, delivered, reclaimed] }
        finality_unknown: { type: boolean }
        refunded_payment_id: { type: string }
        split: { $ref: '#/components/schemas/SplitMember' }
        grant_id: { type: string }
        request_id: { type: string, description: The id of its refund or payout. Absent if the database lacks that. }
        row_index: { type: integer }
    DebitList:
      type: object
      required: [entries]
      properties:
        entries: { type: array, items: { $ref: '#/components/schemas/Debit' } }
        next_after: { $ref: '#/components/schemas/Integer' }
    NewRefund:
      type: object
      required: [payment_sequence, amount]
      properties:
        payment_sequence: { $ref: '#/components/schemas/Integer' }
        amount: { $ref: '#/components/schemas/Integer' }
    OutgoingPayment:
      type: object
      required: [kind, id, row_index, recipient, amount, reference, attempt_count, status]
      properties:
        kind: { enum: [refund, payout] }
        id: { type: string }
        row_index: { type: integer }
        recipient: { type: string }
        amount: { $ref: '#/components/schemas/Integer' }
        reference: { type: string }
        payment_sequence: { $ref: '#/components/schemas/Integer' }
        attempt_count: { type: integer }
        status: { enum: [queued, pending, final, failed] }
        reason: { type: string, description: 'Why it has failed or is still queued. A pending payment has `finality_unknown`, since its recipient may already have it.' }
        transfer_id: { type: string }
    NewPayoutRow:
      type: object
      required: [recipient, amount, reference]
      properties:
        recipient: { type: string }
        amount: { $ref: '#/components/schemas/Integer' }
        reference: { type: string }
    NewPayout:
      type: object
      required: [rows]
      properties:
        rows: { type: array, minItems: 1, maxItems: 2000, items: { $ref: '#/components/schemas/NewPayoutRow' } }
    Payout:
      type: object
      required: [id, completed, row_count, final_count, failed_count]
      properties:
        id: { type: string }
        completed: { type: boolean }
        row_count: { $ref: '#/components/schemas/Integer' }
        final_count: { $ref: '#/components/schemas/Integer' }
        failed_count: { $ref: '#/components/schemas/Integer' }
    PayoutRows:
      type: object
      required: [rows]
      properties:
        rows: { type: array, items: { $ref: '#/components/schemas/OutgoingPayment' } }
    NewSubscription:
      type: object
      required: [mandate, amount, period_seconds]
      properties:
        mandate: { type: object, description: The `GrantEvidence` from the shopper's wallet. }
        amount: { $ref: '#/components/schemas/Integer' }
        period_seconds: { $ref: '#/components/schemas/Integer' }
    NewHold:
      type: object
      required: [hold, amount, valid_for_seconds]
      properties:
        hold: { type: object, description: The `GrantEvidence` from the shopper's wallet. }
        amount: { $ref: '#/components/schemas/Integer' }
        valid_for_seconds: { $ref: '#/components/schemas/Integer' }
    NewCapture:
      type: object
      required: [amount]
      properties:
        amount: { $ref: '#/components/schemas/Integer' }
    Charge:
      type: object
      required: [kind, id, name, amount, reference, status]
      properties:
        kind: { enum: [subscription, hold] }
        id: { type: string, description: That of its subscription or hold. }
        name: { type: string, description: "The period's index from 0, or the capture's Idempotency-Key." }
        amount: { $ref: '#/components/schemas/Integer' }
        reference: { type: string }
        status: { enum: [queued, pending, final, failed] }
        reason: { type: string, description: Why it has failed or is still queued. }
        transfer_id: { type: string }
    Grant:
      type: object
      required: [kind, id, grant_id, payer, amount, status, starts_at, expires_at, charges]
      properties:
        kind: { enum: [subscription, hold] }
        id: { type: string }
        grant_id: { type: string }
        payer: { type: string }
        amount: { $ref: '#/components/schemas/Integer' }
        status: { enum: [active, ending, cancelled, voided, captured, expired, exited, ended, zone_sealed] }
        starts_at: { type: string, format: date-time }
        expires_at: { type: string, format: date-time }
        period_seconds: { $ref: '#/components/schemas/Integer' }
        captured_amount: { $ref: '#/components/schemas/Integer' }
        charges: { type: array, description: 'The latest 100, newest first.', items: { $ref: '#/components/schemas/Charge' } }
    Event:
      type: object
      required: [sequence, id, type]
      properties:
        sequence: { $ref: '#/components/schemas/Integer' }
        id: { type: string }
        type: { enum: [invoice_paid, payment_late, payment_duplicate, payment_wrong_amount, payment_after_cancellation, payment_unmatched, payment_unconfirmed, deposit, invoice_expired, refund_final, refund_failed, payout_completed, charge_paid, charge_failed, subscription_ended, hold_ended] }
        invoice: { $ref: '#/components/schemas/Invoice' }
        payment: { $ref: '#/components/schemas/Payment' }
        refund: { $ref: '#/components/schemas/OutgoingPayment' }
        payout: { $ref: '#/components/schemas/Payout' }
        charge: { $ref: '#/components/schemas/Charge' }
        subscription: { $ref: '#/components/schemas/Grant' }
        hold: { $ref: '#/components/schemas/Grant' }
    Events:
      type: object
      required: [events]
      properties:
        events: { type: array, items: { $ref: '#/components/schemas/Event' } }
    DeadLetter:
      type: object
      required: [event, failure, retry_at]
      properties:
        event: { $ref: '#/components/schemas/Event' }
        failure: { type: string }
        retry_at: { type: string, format: date-time }
    DeadLetters:
      type: object
      required: [dead_letters]
      properties:
        dead_letters: { type: array, items: { $ref: '#/components/schemas/DeadLetter' } }
    Count:
      type: object
      required: [count]
      properties:
        count: { type: integer }
    Totals:
      type: object
      required: [debit_total, credit_total, deposit_total]
      properties:
        debit_total: { $ref: '#/components/schemas/Integer' }
        credit_total: { $ref: '#/components/schemas/Integer' }
        deposit_total: { $ref: '#/components/schemas/Integer' }
    Balance:
      type: object
      required: [address, totals, balance, sequence, credit_sequence, exiting, in_flight_count]
      properties:
        address: { type: string }
        totals: { $ref: '#/components/schemas/Totals' }
        balance: { $ref: '#/components/schemas/Integer' }
        sequence: { $ref: '#/components/schemas/Integer' }
        credit_sequence: { $ref: '#/components/schemas/Integer' }
        exiting: { type: boolean }
        in_flight_count: { type: integer }
    Position:
      type: object
      required: [totals, sequence, credit_sequence, ledger_credits, exit_payouts, balance]
      properties:
        totals: { $ref: '#/components/schemas/Totals' }
        sequence: { $ref: '#/components/schemas/Integer' }
        credit_sequence: { $ref: '#/components/schemas/Integer' }
        ledger_credits: { $ref: '#/components/schemas/Integer' }
        exit_payouts: { $ref: '#/components/schemas/Integer' }
        balance: { $ref: '#/components/schemas/Integer' }
    DailySummary:
      type: object
      required: [date, credit_count, debit_count, received, deposited, sent, ledger_credits, exit_payouts, opening, closing]
      properties:
        date: { type: string, format: date }
        credit_count: { $ref: '#/components/schemas/Integer' }
        debit_count: { $ref: '#/components/schemas/Integer' }
        received: { $ref: '#/components/schemas/Integer' }
        deposited: { $ref: '#/components/schemas/Integer' }
        sent: { $ref: '#/components/schemas/Integer' }
        ledger_credits: { $ref: '#/components/schemas/Integer' }
        exit_payouts: { $ref: '#/components/schemas/Integer' }
        opening: { $ref: '#/components/schemas/Position' }
        closing: { $ref: '#/components/schemas/Position' }
    Status:
      type: object
      required: [address, currency, leader, credit_cursor, last_event, webhook_cursor, dead_letter_count]
      properties:
        address: { type: string }
        currency: { type: object }
        leader: { type: boolean }
        credit_cursor: { $ref: '#/components/schemas/Integer' }
        last_event: { $ref: '#/components/schemas/Integer' }
        webhook_cursor: { $ref: '#/components/schemas/Integer' }
        dead_letter_count: { $ref: '#/components/schemas/Integer' }
