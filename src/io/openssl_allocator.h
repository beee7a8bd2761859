#pragma once

namespace holdfast {

// Replaces OpenSSL's allocation functions. Must precede every other use of OpenSSL.
void install_openssl_allocator();

// Makes OpenSSL allocate from a static buffer, and free nothing, on the calling thread from now on.
// For the handler of a fatal signal, which may have interrupted malloc. Async-signal-safe.
void use_static_memory_for_openssl();

}  // namespace holdfast
