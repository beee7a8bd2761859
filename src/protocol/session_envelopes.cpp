#include "protocol/session_envelopes.h"

namespace holdfast {

using boost::mp11::mp_find;

void append_client_envelope(std::string& output, const ClientMessageView& message) {
  append_varint(output, mp_find<ClientEnvelope, ClientMessage>::value);
  append_encoded(output, message);
}

void append_message_stamp(std::string& output, Epoch epoch) {
  append_encoded(output, std::pair(mp_find<NodeEnvelope, StampedMessage>::value, epoch));
}

std::string_view start_node_envelope(std::string& output, Epoch epoch,
                                     const EngineMessage& message) {
  append_message_stamp(output, epoch);
  const auto* reply = std::get_if<Reply>(&message);
  if (reply == nullptr) {
    append_encoded(output, message);
    return {};
  }
  // The payload is the last field, so its size replaces that of an empty one.
  append_encoded(output, EngineMessage{Reply{reply->token, reply->sequence_number, reply->status}});
  output.pop_back();
  append_varint(output, reply->payload.size());
  return reply->payload;
}

}  // namespace holdfast
