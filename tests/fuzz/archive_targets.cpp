// The target for the objects that a restore reads from an archive.

#include "archive/archive_object.h"
#include "archive/timeline.h"
#include "fuzz/fuzz_target.h"

namespace holdfast::fuzz {
namespace {

constexpr std::array<archive::ObjectIdentity, 2> kIdentities = {
    {{.key = "log/1"}, {.key = "log/1", .secret = "0123456789abcdef0123456789abcdef"}}};

// The input is decoded both as an object and as the content of one with a valid checksum.
void run_archive_object(std::string_view input) {
  for (const archive::ObjectIdentity& identity : kIdentities) {
    run_allowing<DecodeError>([&] { archive::decode_object_header(identity, input); });
    run_allowing<DecodeError>([&] {
      const auto [header, body] = archive::decode_object(identity, input);
      check_equal(header + body, "headerbody", "a changed object is rejected");
    });
    check_equal(archive::decode_object(identity, archive::encode_object(identity, "", input)).body,
                input, "a body survives a round trip");
  }
  run_allowing<DecodeError>([&] { decode_value<archive::LogHeader>(input); });
  run_allowing<DecodeError>([&] { decode_value<archive::BaseHeader>(input); });
  run_allowing<DecodeError>([&] {
    for (Decoder decoder(input); !decoder.is_at_end();) decoder.read_value<TimedEntry>();
  });
}

Strings make_archive_seeds() {
  return {archive::encode_object(kIdentities[0], "header", "body"),
          archive::encode_object(kIdentities[1], "header", "body"),
          encode_value(archive::LogHeader{.pair_name = "main"}),
          encode_value(archive::BaseHeader()), encode_value(TimedEntry())};
}

}  // namespace

std::vector<FuzzTarget> make_archive_targets() {
  return {{.name = "archive_objects",
           .run_input = run_archive_object,
           .make_seeds = make_archive_seeds,
           .quick_input_count = 2000}};
}

}  // namespace holdfast::fuzz
