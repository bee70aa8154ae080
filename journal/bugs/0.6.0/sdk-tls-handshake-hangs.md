# connectors-1: a TLS handshake could hang forever

**Found by** an independent model that tested the clients and connectors.

**Symptom.** A server with `[api_tls]` hung, lost power and restarted. A gateway never reached it again, although every `/ready` was 200.

**Cause.** The hung server's kernel had acknowledged the ClientHello. tonic's connect timeout covers only TCP, and the HTTP/2 keepalive starts
after the handshake. Every call to that server waited for this one connection.

**Fix.** The SDK's handshake times out after 5 s.

**Cost.** None.

**Test.** `shared_connection_is_reopened_after_an_unanswered_tls_handshake`.
