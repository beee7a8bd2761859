#include "protocol/session_envelopes.h"

namespace holdfast {

using boost::mp11::mp_find;

void append_client_envelope(std::string& output, const ClientMessageView& message) {
  append_varint(output, mp_find<ClientEnvelope, ClientMessage>::value);
  append_encoded(output, message);
}

void append_node_envelope(std::string& output, Epoch epoch, const EngineMessage& message) {
  append_varint(output, mp_find<NodeEnvelope, StampedMessage>::value);
  append_encoded(output, epoch);
  append_encoded(output, message);
}

}  // namespace holdfast
