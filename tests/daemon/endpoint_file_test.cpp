#include "daemon/endpoint_file.hpp"

#include <gmock/gmock.h>

#include "../support/temporary_directory.hpp"

namespace kestrel {
namespace {

using testing::ElementsAre;

LearnedEndpoint make_entry(std::uint8_t key_byte, const std::string& link_name, std::string_view endpoint) {
  return {{key_byte}, link_name, parse_endpoint(endpoint).value(), key_byte == 2};
}

std::vector<LearnedEndpoint> load_endpoints(const std::filesystem::path& directory) {
  std::vector<LearnedEndpoint> result;
  EndpointFile file(directory);
  file.start([&](std::vector<LearnedEndpoint> endpoints) { result = std::move(endpoints); });
  file.stop();
  return result;
}

TEST(EndpointFileTest, NextRunLoadsTheLastEntriesOfEveryShard) {
  const TemporaryDirectory directory;
  const LearnedEndpoint first = make_entry(1, " second lte ", "192.0.2.1:40000");
  const LearnedEndpoint second = make_entry(2, "mesh", "[fd00::2]:7470");
  EndpointFile file(directory.get_path());
  file.start([](const std::vector<LearnedEndpoint>& endpoints) { EXPECT_TRUE(endpoints.empty()); });
  file.update_endpoints(0, {second});
  file.update_endpoints(1, {second});
  file.update_endpoints(0, {first});
  file.stop();
  EXPECT_THAT(load_endpoints(directory.get_path()), ElementsAre(first, second));
  // A run that learned nothing leaves the file.
  EXPECT_THAT(load_endpoints(directory.get_path()), ElementsAre(first, second));
}

TEST(EndpointFileTest, SkipsMalformedLines) {
  const std::array entries = {make_entry(1, "lte", "192.0.2.1:40000")};
  const std::string line = format_endpoint_file(entries);
  const std::string text = "\n\xff x y\n" + line.substr(1) + line.substr(0, line.size() - 5) + "\n" + line;
  EXPECT_THAT(parse_endpoint_file(text), ElementsAre(entries[0]));
}

}  // namespace
}  // namespace kestrel
