#include "archive/archive.h"

#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <future>
#include <utility>

#include "common/encoding.h"
#include "io/system_random.h"
#include "io/text_file.h"

namespace holdfast::archive {
namespace {

constexpr std::string_view kFileScheme = "file://";
constexpr std::string_view kS3Scheme = "s3://";
constexpr std::size_t kMinSecretSize = 32;

}  // namespace

std::optional<std::filesystem::path> find_archive_directory(std::string_view url) {
  if (!url.starts_with(kFileScheme)) return std::nullopt;
  const std::filesystem::path path = url.substr(kFileScheme.size());
  return path.is_absolute() ? std::optional(path) : std::nullopt;
}

Archive::Archive(const ArchiveLocation& location, std::stop_token stop_token) {
  if (auto directory = find_archive_directory(location.url)) {
    store_ = open_directory_store(std::move(*directory));
  } else if (!location.url.starts_with(kS3Scheme)) {
    throw std::invalid_argument(fmt::format(
        "\"{}\" is not an archive URL; expected file:///PATH or s3://BUCKET/PREFIX", location.url));
  } else if (location.key_path.empty() || location.s3_config_path.empty()) {
    throw std::invalid_argument("an s3:// archive needs --key-file and --s3-config-file");
  } else {
    store_ = open_s3_store(location.url.substr(kS3Scheme.size()),
                           read_private_file(location.s3_config_path), std::move(stop_token));
  }
  if (location.key_path.empty()) return;
  secret_ = read_private_file(location.key_path);
  secret_.erase(secret_.find_last_not_of("\r\n") + 1);
  if (secret_.size() < kMinSecretSize) {
    throw std::invalid_argument(
        fmt::format("{} must hold at least {} bytes", location.key_path, kMinSecretSize));
  }
}

std::optional<std::string> Archive::find_header(const std::string& key) const try {
  const std::optional<std::string> prefix = store_->read_object(key, kMaxHeaderEndOffset);
  return prefix ? std::optional(decode_object_header({key, secret_}, *prefix)) : std::nullopt;
} catch (const DecodeError& error) {
  throw_damage(key, error.what());
}

std::optional<ObjectContent> Archive::find_object(const std::string& key) const try {
  const std::optional<std::string> bytes = store_->read_object(key, std::nullopt);
  return bytes ? std::optional(decode_object({key, secret_}, *bytes)) : std::nullopt;
} catch (const DecodeError& error) {
  throw_damage(key, error.what());
}

bool Archive::create_object(const std::string& key, std::string_view header,
                            std::string_view body) const {
  return store_->create_object(key, encode_object({key, secret_}, header, body));
}

void Archive::throw_damage(const std::string& key, std::string_view cause) const {
  throw DamagedObjectError(
      fmt::format("cannot use the archive object {}: {}", store_->describe_object(key), cause));
}

void check_conditional_writes(const ArchiveLocation& location) {
  constexpr std::size_t kAttemptCount = 4;
  const std::string key =
      fmt::format("probe-{:016x}", SystemRandom().generate_value<std::uint64_t>());
  std::array<std::future<bool>, kAttemptCount> attempts;
  for (std::future<bool>& attempt : attempts) {
    attempt = std::async(std::launch::async,
                         [&] { return Archive(location).create_object(key, {}, {}); });
  }
  const auto success_count =
      std::ranges::count_if(attempts, [](std::future<bool>& attempt) { return attempt.get(); });
  Archive(location).get_store().remove_objects({key});
  if (success_count > 1) {
    throw std::runtime_error(
        fmt::format("the server of {} does not enforce If-None-Match, so one node could replace "
                    "another's objects",
                    location.url));
  }
}

}  // namespace holdfast::archive
