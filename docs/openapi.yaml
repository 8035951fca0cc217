openapi: 3.1.0
info:
  title: Nereid
  version: '1'
  description: |
    A route's tags name the nodes that serve it. The client file lists every node's URL. protocol.md specifies
    the signatures and the binary encoding.

    Only a zone's leader answers for channels. Another replica answers `not_leader`, with `leader_url` if it
    knows the leader. Bodies are limited to 1 MiB, and a single transfer to 16 KiB. An authorized read, except a stream, returns the byte 01 and the
    binary encoding if `Accept` is `application/vnd.nereid.batch`. A page also has a compact encoding, `application/vnd.nereid.page`.

    A read at any node reflects every final transfer, or fails. Two response headers mark the exceptions:
    `nereid-consistency: stale` answers `consistency=stale` at a watchtower, and `nereid-finality: unknown` says that
    a debit shown as `pending` may be final. reads.md has the rules, and those of the lookups.
    The response to a new transfer has `Server-Timing`, whose stages are in monitoring.md.

    Every error has a stable `code`. If `outcome_known` is false, a copy of the request may have taken effect or
    still may: send the same request again, after `retry_after_millis`.

    | Code | HTTP | Outcome known | Meaning |
    | --- | --- | --- | --- |
    | `malformed` | 400 | yes | A field is missing or out of range; the message names it. The outcome is unknown for a draw whose opening the zone does not accept |
    | `request_too_large` | 413 | yes | The body is over the limit |
    | `wrong_network` | 400 | yes | `network_id` is another network's |
    | `wrong_zone` | 400 | no | The channel belongs to another zone |
    | `bad_signature` | 400 | yes | The signature is invalid |
    | `invalid_recipient` | 400 | yes; for a zone that can still be added, once the sender's zone is past `expires_at` | The recipient's zone does not exist, or its key can never sign |
    | `expiry_too_far` | 400 | no | `expires_at` is more than 30 s after `zone_time` |
    | `unknown_channel` | 404 | once the zone is past `expires_at` | The sender's channel has received nothing yet |
    | `unknown_prior_state` | 409 | no | Send the preceding transfer, then this one again |
    | `unauthorized` | 401 | yes | The token is absent, expired or not for this channel |
    | `not_found` | 404 | no | No such route or object, so far |
    | `not_leader` | 503 | no | Ask `leader_url` or another replica |
    | `overloaded` | 429 | no | The node shed the request |
    | `unavailable` | 503 | no | The node cannot answer now |
    | `transfer_refused` | 409 | yes | The zone refused this transfer; resubmit it for the evidence |
    | `unknown_grant` | 404 | no | The zone has not logged the transfer's grant |
    | `grant_ended` | 410 | yes | The grant was revoked or has expired, or another has its number |
    | `sequence_taken` | 409 | yes | Another transfer has the sequence. A grantee gets this in place of `conflict` |
    | `order_rejected` | 422 | no | A grant, its revocation or a policy order was not logged; the message says why |
    | `incomplete_split` | 409 | no | Send all transfers of the split again, in one batch |
    | `not_enabled` | 403 | no | The operator has not enabled grants |
    | `claim_rejected` | 422 | for an `expiring` claim | The claim is invalid, or the contract rejects it in its current state |
paths:
  /v1/transfers:
    post:
      operationId: submitTransfer
      tags: [zone]
      description: >-
        Submit a transfer and wait up to 2 s for it to become final. Resubmitting is safe and returns the same
        outcome. A refusal is a signed outcome with status 200. Its reason is channel_limit if the recipient
        has no channel and its zone is full; protocol.md lists the others.
      requestBody:
        required: true
        content:
          application/json: { schema: { $ref: 'schemas.json#/Submission' } }
      responses:
        '200':
          description: Success
          content:
            application/json: { schema: { $ref: 'schemas.json#/Outcome' } }
        default: { $ref: '#/components/responses/Error' }
  /v1/transfers/batch:
    post:
      operationId: submitBatch
      tags: [zone]
      description: >-
        Submit up to 1,024 transfers. The body is the byte 01 and a list of Submission. The response streams
        one frame per submission as its outcome becomes known: a u32 length, the byte 01, and a
        BatchFormat.IndexedOutcome.
      requestBody:
        required: true
        content:
          application/vnd.nereid.batch: {}
      responses:
        '200':
          description: Success
          content:
            application/vnd.nereid.batch: {}
        default: { $ref: '#/components/responses/Error' }
  /v1/channels/{address}:
    get:
      operationId: getChannel
      tags: [zone]
      description: >-
        Read the heads of a channel's chains and its balance.
      security: [{ readToken: [] }]
      parameters:
        - $ref: '#/components/parameters/address'
      responses:
        '200':
          description: Success
          content:
            application/json: { schema: { $ref: 'schemas.json#/ChannelView' } }
        default: { $ref: '#/components/responses/Error' }
  /v1/revocations:
    post:
      operationId: revokeDelegate
      tags: [zone, watchtower]
      description: >-
        Void every delegation and device grant of a channel to one key, for good, and end that key's streams. The answer repeats the
        request once two watchtowers have stored it. Repeating it is safe. A watchtower takes it only for a sealed zone.
      requestBody:
        required: true
        content:
          application/json: { schema: { $ref: 'schemas.json#/Revocation' } }
      responses:
        '200':
          description: Success
          content:
            application/json: { schema: { $ref: 'schemas.json#/Revocation' } }
        default: { $ref: '#/components/responses/Error' }
  /v1/key-revocations:
    post:
      operationId: revokeKey
      tags: [zone]
      description: >-
        Like `/v1/revocations`, but the answer proves the entry `delegate_revoked` in a released block. Repeating it is safe.
      requestBody:
        required: true
        content:
          application/json: { schema: { $ref: 'schemas.json#/Revocation' } }
      responses:
        '200':
          description: Success
          content:
            application/json: { schema: { $ref: 'schemas.json#/Inclusion' } }
        default: { $ref: '#/components/responses/Error' }
  /v1/draws/prepare:
    post:
      operationId: prepareDraw
      tags: [zone]
      description: >-
        As the grantee of a mandate or a hold, get the payment of a reference, or else the terms of a transfer on the channel's head, with their encrypted opening. It changes nothing.
        The status `ended` means that the grant has not paid the reference, and never will. Verify the `proof` of `unpaid` and `ended`, which covers the request's nonce.
      requestBody:
        required: true
        content:
          application/json: { schema: { $ref: 'schemas.json#/DrawRequest' } }
      responses:
        '200':
          description: Success
          content:
            application/json: { schema: { $ref: 'schemas.json#/PreparedDraw' } }
        default: { $ref: '#/components/responses/Error' }
  /v1/draws:
    post:
      operationId: submitDraw
      tags: [zone]
      description: >-
        Submit the signed terms of `prepareDraw`. Repeating it is safe. After any error, which no signature covers, or a refusal as `expired`, prepare again.
      requestBody:
        required: true
        content:
          application/json: { schema: { $ref: 'schemas.json#/Draw' } }
      responses:
        '200':
          description: Success
          content:
            application/json: { schema: { $ref: 'schemas.json#/Outcome' } }
        default: { $ref: '#/components/responses/Error' }
  /v1/grant-status:
    post:
      operationId: getGrantStatus
      tags: [zone]
      description: >-
        As the grantee of a mandate or a hold, read its state and what its period still allows. Verify the `proof`, which covers the query's nonce.
      requestBody:
        required: true
        content:
          application/json: { schema: { $ref: 'schemas.json#/GrantQuery' } }
      responses:
        '200':
          description: Success
          content:
            application/json: { schema: { $ref: 'schemas.json#/SignedGrantStatus' } }
        default: { $ref: '#/components/responses/Error' }
  /v1/grants:
    post:
      operationId: logGrant
      tags: [zone]
      description: >-
        Log a device, a mandate or a hold. The answer proves its inclusion in a released block. Repeating it is safe.
      requestBody:
        required: true
        content:
          application/json: { schema: { $ref: 'schemas.json#/GrantChain' } }
      responses:
        '200':
          description: Success
          content:
            application/json: { schema: { $ref: 'schemas.json#/GrantEvidence' } }
        default: { $ref: '#/components/responses/Error' }
  /v1/grant-revocations:
    post:
      operationId: revokeGrant
      tags: [zone]
      description: >-
        End a mandate or a hold. The answer proves the entry `grant_revoked` in a released block. Repeating it is safe.
      requestBody:
        required: true
        content:
          application/json: { schema: { $ref: 'schemas.json#/GrantRevocation' } }
      responses:
        '200':
          description: Success
          content:
            application/json: { schema: { $ref: 'schemas.json#/Inclusion' } }
        default: { $ref: '#/components/responses/Error' }
  /v1/policy-orders:
    post:
      operationId: setPolicy
      tags: [zone]
      description: >-
        Replace a channel's policy, by a compliance key's order. The answer proves the entry `policy_set` in a released block.
      requestBody:
        required: true
        content:
          application/json: { schema: { $ref: 'schemas.json#/PolicyOrder' } }
      responses:
        '200':
          description: Success
          content:
            application/json: { schema: { $ref: 'schemas.json#/Inclusion' } }
        default: { $ref: '#/components/responses/Error' }
  /v1/channels/{address}/grants:
    get:
      operationId: listGrants
      tags: [zone]
      description: >-
        The channel's grants and policy, with their usage.
      security: [{ readToken: [] }]
      parameters:
        - $ref: '#/components/parameters/address'
      responses:
        '200':
          description: Success
          content:
            application/json: { schema: { $ref: 'schemas.json#/GrantList' } }
        default: { $ref: '#/components/responses/Error' }
  /v1/channels/{address}/policy:
    get:
      operationId: getPolicy
      tags: [zone]
      description: >-
        The channel's policy, for a compliance key.
      security: [{ serviceToken: [] }]
      parameters:
        - $ref: '#/components/parameters/address'
      responses:
        '200':
          description: Success
          content:
            application/json: { schema: { $ref: 'schemas.json#/PolicyView' } }
        default: { $ref: '#/components/responses/Error' }
  /v1/zones/{zone}/blocks:
    get:
      operationId: readFeed
      tags: [watchtower]
      description: >-
        Consecutive released blocks from the height `from`, for a feed key. The page is empty if this watchtower has none yet.
      security: [{ serviceToken: [] }]
      parameters:
        - $ref: '#/components/parameters/zone'
        - $ref: '#/components/parameters/from'
      responses:
        '200':
          description: Success
          content:
            application/json: { schema: { $ref: 'schemas.json#/FeedPage' } }
        default: { $ref: '#/components/responses/Error' }
  /v1/channels/batch:
    post:
      operationId: getChannels
      tags: [zone]
      description: >-
        Read up to 1,024 channels. The body is the byte 01 and a list of ReadAuthorization; the response is
        the byte 01 and a list of ChannelView.
      requestBody:
        required: true
        content:
          application/vnd.nereid.batch: {}
      responses:
        '200':
          description: Success
          content:
            application/vnd.nereid.batch: {}
        default: { $ref: '#/components/responses/Error' }
  /v1/channels/{address}/transfers/{id}:
    get:
      operationId: getOutcome
      tags: [zone]
      description: >-
        Read the outcome of a transfer that has a state at its sequence. Otherwise the error is
        transfer_refused, or not_found with an unknown outcome.
      security: [{ readToken: [] }]
      parameters:
        - $ref: '#/components/parameters/address'
        - $ref: '#/components/parameters/id'
        - $ref: '#/components/parameters/sequence'
      responses:
        '200':
          description: Success
          content:
            application/json: { schema: { $ref: 'schemas.json#/Outcome' } }
        default: { $ref: '#/components/responses/Error' }
  /v1/channels/{address}/states:
    get:
      operationId: listStates
      tags: [zone, watchtower]
      description: >-
        Page through the state chain.
      security: [{ readToken: [] }]
      parameters:
        - $ref: '#/components/parameters/address'
        - $ref: '#/components/parameters/from'
        - $ref: '#/components/parameters/limit'
        - $ref: '#/components/parameters/reference'
        - $ref: '#/components/parameters/recipient'
        - $ref: '#/components/parameters/match'
        - $ref: '#/components/parameters/refunds_of'
        - $ref: '#/components/parameters/consistency'
      responses:
        '200':
          description: Success
          content:
            application/json: { schema: { $ref: 'schemas.json#/StatePage' } }
            application/vnd.nereid.page: {}
        default: { $ref: '#/components/responses/Error' }
  /v1/channels/{address}/search:
    get:
      operationId: searchStates
      tags: [zone]
      description: >-
        Search the state chain for one payment, by recipient and the canonical form of reference, or for the refunds of
        one. The zone signs the query, the matches and the chain's head, so that a gateway cannot omit a match.
      security: [{ readToken: [] }]
      parameters:
        - $ref: '#/components/parameters/address'
        - $ref: '#/components/parameters/from'
        - $ref: '#/components/parameters/limit'
        - $ref: '#/components/parameters/reference'
        - $ref: '#/components/parameters/recipient'
        - $ref: '#/components/parameters/refunds_of'
        - name: nonce
          in: query
          required: true
          description: "32 random bytes in hexadecimal, which the signature covers"
          schema: { type: string }
      responses:
        '200':
          description: Success
          content:
            application/json: { schema: { $ref: 'schemas.json#/SignedSearch' } }
        default: { $ref: '#/components/responses/Error' }
  /v1/channels/{address}/credits:
    get:
      operationId: listCredits
      tags: [zone, watchtower]
      description: >-
        Page through the credit chain.
      security: [{ readToken: [] }]
      parameters:
        - $ref: '#/components/parameters/address'
        - $ref: '#/components/parameters/from'
        - $ref: '#/components/parameters/limit'
        - $ref: '#/components/parameters/reference'
        - $ref: '#/components/parameters/deposit'
        - $ref: '#/components/parameters/consistency'
      responses:
        '200':
          description: Success
          content:
            application/json: { schema: { $ref: 'schemas.json#/CreditPage' } }
            application/vnd.nereid.page: {}
        default: { $ref: '#/components/responses/Error' }
  /v1/channels/{address}/states/stream:
    get:
      operationId: streamStates
      tags: [zone]
      description: >-
        Stream the state chain, one StateRecord per line. A `pending` one that may be final also has
        `"finality_unknown": true`. Blank lines are keep-alives. The stream ends when the token expires, and at a
        replica also at a leader change; resume it from the next sequence.
      security: [{ readToken: [] }]
      parameters:
        - $ref: '#/components/parameters/address'
        - $ref: '#/components/parameters/from'
      responses:
        '200':
          description: Success
          content:
            application/x-ndjson: { schema: { $ref: 'schemas.json#/StateRecord' } }
        default: { $ref: '#/components/responses/Error' }
  /v1/channels/{address}/credits/stream:
    get:
      operationId: streamCredits
      tags: [zone]
      description: >-
        Stream the credit chain in the same way, or in the binary frames of protocol.md if `Accept` names them.
      security: [{ readToken: [] }]
      parameters:
        - $ref: '#/components/parameters/address'
        - $ref: '#/components/parameters/from'
      responses:
        '200':
          description: Success
          content:
            application/x-ndjson: { schema: { $ref: 'schemas.json#/CreditRecord' } }
            application/vnd.nereid.frames: {}
        default: { $ref: '#/components/responses/Error' }
  /v1/channels/{address}/evidence:
    get:
      operationId: getEvidence
      tags: [zone, watchtower]
      description: >-
        Read the latest element of each chain, which is all that an exit needs.
      security: [{ readToken: [] }]
      parameters:
        - $ref: '#/components/parameters/address'
        - $ref: '#/components/parameters/consistency'
      responses:
        '200':
          description: Success
          content:
            application/json: { schema: { $ref: 'schemas.json#/ChannelEvidence' } }
        default: { $ref: '#/components/responses/Error' }
  /v1/channels/{address}/incoming-debits:
    get:
      operationId: findIncomingDebits
      tags: [watchtower]
      description: >-
        Read the signed terms of payments to this channel that the ledger has delivered, from the watchtowers of the payer's zone.
        The token must be the owner's. With consistency=stale, an absence proves nothing.
      security: [{ readToken: [] }]
      parameters:
        - $ref: '#/components/parameters/address'
        - { name: zone, in: query, required: true, description: The payer's zone., schema: { type: integer, minimum: 0 } }
        - { name: ids, in: query, required: true, description: 1 to 16 transfer ids with commas between them., schema: { type: string } }
        - $ref: '#/components/parameters/consistency'
      responses:
        '200':
          description: Success
          content:
            application/json:
              schema:
                type: object
                properties: { debits: { type: array, items: { $ref: 'schemas.json#/DebitEvidence' } } }
        default: { $ref: '#/components/responses/Error' }
  /v1/channels/{address}/title-proof:
    get:
      operationId: getTitleProof
      tags: [zone]
      description: >-
        Prove that the channel's title is a leaf of the newest checkpoint's tree.
      security: [{ readToken: [] }]
      parameters:
        - $ref: '#/components/parameters/address'
      responses:
        '200':
          description: Success
          content:
            application/json: { schema: { $ref: 'schemas.json#/TitleProof' } }
        default: { $ref: '#/components/responses/Error' }
  /v1/channels/{address}/title-list:
    get:
      operationId: getTitleList
      tags: [zone]
      description: >-
        Read every leaf of the newest checkpoint's tree from a replica. The address is that of the operator's key in the zone.
      security: [{ readToken: [] }]
      parameters:
        - $ref: '#/components/parameters/address'
      responses:
        '200':
          description: Success
          content:
            application/json: { schema: { $ref: 'schemas.json#/TitleList' } }
        default: { $ref: '#/components/responses/Error' }
  /v1/audit:
    get:
      operationId: getAudit
      tags: [watchtower]
      description: >-
        Read a proof of solvency, by default for the newest complete cut.
      parameters:
        - $ref: '#/components/parameters/epoch'
        - $ref: '#/components/parameters/after'
      responses:
        '200':
          description: Success
          content:
            application/json: { schema: { $ref: 'schemas.json#/AuditProof' } }
        default: { $ref: '#/components/responses/Error' }
  /v1/zones/{zone}/hashes/{height}:
    get:
      operationId: getBlockHash
      tags: [watchtower]
      description: >-
        Read the hash of a stored block, released or not. A rebuild uses it to detect a fork.
        While the watchtower's history lags, a later or unreleased height gets 503 after 1 s.
      parameters:
        - { name: zone, in: path, required: true, schema: { type: integer, minimum: 0 } }
        - { name: height, in: path, required: true, schema: { type: integer, minimum: 1 } }
      responses:
        '200':
          description: Success
          content:
            application/json:
              schema:
                type: object
                properties: { height: { type: string }, hash: { type: string } }
        default: { $ref: '#/components/responses/Error' }
  /v1/ledger/head:
    get:
      operationId: getLedgerHead
      tags: [zone, watchtower, ledger]
      description: >-
        Read the newest ledger header that the node has seen, with the zones' keys.
        With consistency=current, a gateway answers only from the ledger.
      responses:
        '200':
          description: Success
          content:
            application/json: { schema: { $ref: 'schemas.json#/LedgerHead' } }
        default: { $ref: '#/components/responses/Error' }
  /v1/support/lookups:
    post:
      operationId: lookUpForSupport
      tags: [watchtower]
      description: >-
        Find a transfer or a channel with a support key. The lookup is logged before it is answered. Gateways do not serve it.
      requestBody:
        required: true
        content:
          application/json: { schema: { $ref: 'schemas.json#/SupportLookup' } }
      responses:
        '200':
          description: Success
          content:
            application/json: { schema: { $ref: 'schemas.json#/SupportLookup.Answer' } }
        default: { $ref: '#/components/responses/Error' }
  /v1/topology:
    get:
      operationId: getTopology
      tags: [zone, watchtower, ledger]
      description: >-
        Read the newest topology that the operator has signed. The answer is not_found if it has no higher revision than after.
      parameters:
        - { name: after, in: query, schema: { type: integer, minimum: 0, default: 0 } }
      responses:
        '200':
          description: Success
          content:
            application/json: { schema: { $ref: 'schemas.json#/SignedTopology' } }
        default: { $ref: '#/components/responses/Error' }
    post:
      operationId: publishTopology
      tags: [zone, watchtower, ledger]
      description: >-
        Give a node a topology that the operator has signed, which it passes on to its peers. The answer is bad_signature for
        another signer, and malformed if the node has a later topology, or another of that revision. A gateway lacks this route.
      requestBody:
        required: true
        content:
          application/json: { schema: { $ref: 'schemas.json#/SignedTopology' } }
      responses:
        '200':
          description: Success
          content:
            application/json: { schema: { type: object, required: [revision], properties: { revision: { type: string } } } }
        default: { $ref: '#/components/responses/Error' }
  /v1/claims:
    post:
      operationId: submitClaim
      tags: [ledger]
      description: >-
        Queue a claim. The queue is not durable: resubmit until the result is done. Wrap an order in a claim of
        type expiring to make its rejection final, and sign it again if the result is expired.
      requestBody:
        required: true
        content:
          application/json: { schema: { $ref: 'schemas.json#/Claim' } }
      responses:
        '200':
          description: Success
          content:
            application/json: { schema: { $ref: 'schemas.json#/ClaimResult' } }
        default: { $ref: '#/components/responses/Error' }
  /v1/claims/batch:
    post:
      operationId: submitClaims
      tags: [ledger]
      description: >-
        Queue up to 256 claims. The body is the byte 01 and a list of Claim; the response is the byte 01 and a
        list of ClaimResult. If the only claim is a plain deposit, its rejection is the error claim_rejected.
      requestBody:
        required: true
        content:
          application/vnd.nereid.batch: {}
      responses:
        '200':
          description: Success
          content:
            application/vnd.nereid.batch: {}
        default: { $ref: '#/components/responses/Error' }
  /v1/ledger/blocks:
    get:
      operationId: listLedgerBlocks
      tags: [ledger]
      description: >-
        Page through ledger blocks by height.
      parameters:
        - $ref: '#/components/parameters/from'
        - $ref: '#/components/parameters/limit'
      responses:
        '200':
          description: Success
          content:
            application/json: { schema: { $ref: 'schemas.json#/LedgerBlockPage' } }
        default: { $ref: '#/components/responses/Error' }
  /v1/genesis:
    get:
      operationId: getGenesis
      tags: [ledger]
      description: >-
        Read the genesis.
      responses:
        '200':
          description: Success
          content:
            application/json: { schema: { $ref: 'schemas.json#/Genesis' } }
        default: { $ref: '#/components/responses/Error' }
  /v1/accounts/{key}:
    get:
      operationId: getAccount
      tags: [ledger]
      description: >-
        Read a ledger account's balance.
      parameters:
        - $ref: '#/components/parameters/key'
      responses:
        '200':
          description: Success
          content:
            application/json: { schema: { $ref: 'schemas.json#/AccountView' } }
        default: { $ref: '#/components/responses/Error' }
  /v1/deposits/{id}:
    get:
      operationId: getDeposit
      tags: [ledger]
      description: >-
        Read a deposit; not_found until a block includes it.
      parameters:
        - $ref: '#/components/parameters/id'
        - $ref: '#/components/parameters/queued_by'
      responses:
        '200':
          description: Success
          content:
            application/json: { schema: { $ref: 'schemas.json#/DepositView' } }
        default: { $ref: '#/components/responses/Error' }
  /v1/incoming-transfers/{address}:
    get:
      operationId: findIncomingTransfers
      tags: [ledger]
      description: >-
        Read the terms of payments to this channel that the ledger may have delivered, by id or by reference.
        Only a credit or a ledger event with a transfer's id shows that it was delivered.
        With receipts_from, read the receipts of this channel's settled credits that were filed while its zone was silent or sealed.
      security: [{ readToken: [] }]
      parameters:
        - $ref: '#/components/parameters/address'
        - { name: id, in: query, description: A transfer's id., schema: { type: string } }
        - { name: reference, in: query, description: The first 100 transfers with the same canonical reference. Only for the owner's token., schema: { type: string } }
        - { name: receipts_from, in: query, description: 'The index of the first of up to 100 receipts, from 0, in the order of filing. Only for the owner''s token.', schema: { type: integer } }
        - { name: transfers_from, in: query, description: 'The same for the terms of the filed transfers, with settled ones that have no receipt.', schema: { type: integer } }
        - { name: credit, in: query, description: With id and a delegate's token. The hexadecimal form of the credit's Countersignature., schema: { type: string } }
      responses:
        '200':
          description: Success
          content:
            application/json: { schema: { $ref: 'schemas.json#/IncomingTransfer.Matches' } }
        default: { $ref: '#/components/responses/Error' }
  /v1/withdrawals/{zone}/{link_sequence}:
    get:
      operationId: getWithdrawal
      tags: [ledger]
      description: >-
        Read a withdrawal; not_found until a block accepts it.
      parameters:
        - $ref: '#/components/parameters/zone'
        - $ref: '#/components/parameters/link_sequence'
      responses:
        '200':
          description: Success
          content:
            application/json: { schema: { $ref: 'schemas.json#/WithdrawalView' } }
        default: { $ref: '#/components/responses/Error' }
  /v1/exits/{address}:
    get:
      operationId: getExit
      tags: [ledger]
      description: >-
        Read a channel's exit.
      parameters:
        - $ref: '#/components/parameters/address'
      responses:
        '200':
          description: Success
          content:
            application/json: { schema: { $ref: 'schemas.json#/ExitView' } }
        default: { $ref: '#/components/responses/Error' }
  /v1/zones/{zone}/exits:
    get:
      operationId: listExits
      tags: [ledger]
      description: >-
        Page through a zone's exits in filing order. Here `from` counts from 0.
      parameters:
        - $ref: '#/components/parameters/zone'
        - $ref: '#/components/parameters/from'
        - $ref: '#/components/parameters/limit'
      responses:
        '200':
          description: Success
          content:
            application/json: { schema: { $ref: 'schemas.json#/ExitPage' } }
        default: { $ref: '#/components/responses/Error' }
  /v1/zones/{zone}/cursors:
    get:
      operationId: getCursors
      tags: [ledger]
      description: >-
        Read a zone's link cursors.
      parameters:
        - $ref: '#/components/parameters/zone'
      responses:
        '200':
          description: Success
          content:
            application/json: { schema: { $ref: 'schemas.json#/CursorView' } }
        default: { $ref: '#/components/responses/Error' }
  /v1/status:
    get:
      operationId: getStatus
      tags: [zone, watchtower, ledger]
      description: >-
        Read the node's state. A replica answers with ReplicaStatus, a watchtower with WatchtowerStatus and the ledger with LedgerStatus.
      responses:
        '200':
          description: Success
          content:
            application/json: { schema: { type: object } }
        default: { $ref: '#/components/responses/Error' }
  /v1/health:
    get:
      operationId: getHealth
      tags: [zone, watchtower, ledger]
      description: >-
        Succeeds while the process serves requests.
      responses:
        '200':
          description: Success
          content:
            application/json: { schema: { type: object } }
        default: { $ref: '#/components/responses/Error' }
  /v1/time:
    get:
      operationId: getTime
      tags: [zone, watchtower, ledger]
      description: >-
        The node's clock, as `time_micros` since the Unix epoch. It is not signed.
      responses:
        '200':
          description: Success
          content:
            application/json: { schema: { type: object } }
        default: { $ref: '#/components/responses/Error' }
  /v1/ready:
    get:
      operationId: getReadiness
      tags: [zone, watchtower, ledger]
      description: >-
        Succeeds once the node has caught up.
      responses:
        '200':
          description: Success
          content:
            application/json: { schema: { type: object } }
        default: { $ref: '#/components/responses/Error' }
components:
  securitySchemes:
    readToken:
      type: apiKey
      in: header
      name: Authorization
      description: '`Nereid TOKEN`, as protocol.md specifies.'
    serviceToken:
      type: apiKey
      in: header
      name: Authorization
      description: '`Nereid-Service TOKEN`, the byte 01 and a ServiceToken in hexadecimal. It expires within 10 minutes.'
  responses:
    Error:
      description: An error
      content:
        application/json: { schema: { $ref: 'schemas.json#/ApiError' } }
  parameters:
    address:
      name: address
      in: path
      required: true
      description: "A channel address"
      schema: { type: string }
    id:
      name: id
      in: path
      required: true
      description: "A transfer or deposit id"
      schema: { type: string }
    key:
      name: key
      in: path
      required: true
      description: "A public key"
      schema: { type: string }
    zone:
      name: zone
      in: path
      required: true
      description: "A zone number"
      schema: { type: integer }
    link_sequence:
      name: link_sequence
      in: path
      required: true
      description: "The position on the zone's link to the ledger"
      schema: { type: integer }
    from:
      name: from
      in: query
      description: "The first sequence; default 1"
      schema: { type: integer }
    limit:
      name: limit
      in: query
      description: "1 to 1,000, or to 2,000 at the ledger; default 100. A page may be shorter"
      schema: { type: integer }
    reference:
      name: reference
      in: query
      description: "Only elements with this payment reference"
      schema: { type: string }
    recipient:
      name: recipient
      in: query
      description: "Only payments to this address. Needs a non-empty reference"
      schema: { type: string }
    match:
      name: match
      in: query
      description: "With canonical, also the payments whose reference has this one as its canonical form. That needs recipient"
      schema: { type: string, enum: [exact, canonical], default: exact }
    queued_by:
      name: queued_by
      in: query
      description: "The key of the paying account. With it, a single deposit that waits in the queue is returned too, with included_at 0"
      schema: { type: string }
    refunds_of:
      name: refunds_of
      in: query
      description: "Only refunds of the payment with this id. Excludes reference"
      schema: { type: string }
    deposit:
      name: deposit
      in: query
      description: "Only the credit of the deposit with this id. Excludes reference"
      schema: { type: string }
    consistency:
      name: consistency
      in: query
      description: "With stale, a watchtower answers from what it holds, without a second one. A leader ignores it"
      schema: { type: string, enum: [current, stale], default: current }
    sequence:
      name: sequence
      in: query
      required: true
      description: "The transfer's sequence"
      schema: { type: integer }
    epoch:
      name: epoch
      in: query
      description: "A past epoch"
      schema: { type: integer }
    after:
      name: after
      in: query
      description: "`now` waits for the first cut after the request"
      schema: { type: string }
