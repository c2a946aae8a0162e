package kafka

import (
	"fmt"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/churnlog/churnlog/internal/base/account"
)

// prepareAuthorized prepares request if the connection has the role that api requires.
// Otherwise the request has no effect.
func (c *connection) prepareAuthorized(api *api, received *call, request kmsg.Request) {
	principal := c.login.principal
	if api.minRole == account.RoleNone || principal.Role.Includes(api.minRole) {
		api.prepare(c, received, request)
		return
	}
	err := principal.CheckRole(api.minRole, api.key.Name())
	c.server.config.Logger.Warn("refused a Kafka request", "client_address", c.socket.RemoteAddr().String(), "error", err)
	if produce, isProduce := request.(*kmsg.ProduceRequest); isProduce && produce.Acks == 0 {
		received.fail(fmt.Errorf("%w: %w", errUnacknowledgedProduce, err))
	} else if response := buildDenial(request, new(err.Error())); response != nil {
		response.SetVersion(request.GetVersion())
		c.answerCall(received, response)
	} else {
		received.fail(err)
	}
}

// buildDenial returns the response with which Kafka refuses request for lack of an ACL,
// or nil. Every API that requires more than account.RoleMonitor has a case.
func buildDenial(request kmsg.Request, message *string) kmsg.Response {
	topicCode := kerr.TopicAuthorizationFailed.Code
	switch request := request.(type) {
	case *kmsg.ProduceRequest:
		return &kmsg.ProduceResponse{Topics: mapElements(request.Topics, func(topic kmsg.ProduceRequestTopic) kmsg.ProduceResponseTopic {
			deny := func(requested kmsg.ProduceRequestTopicPartition) kmsg.ProduceResponseTopicPartition {
				result := kmsg.NewProduceResponseTopicPartition()
				result.Partition, result.BaseOffset, result.ErrorCode, result.ErrorMessage = requested.Partition, noValue, topicCode, message
				return result
			}
			return kmsg.ProduceResponseTopic{Topic: topic.Topic, Partitions: mapElements(topic.Partitions, deny)}
		})}
	case *kmsg.FetchRequest:
		return &kmsg.FetchResponse{Topics: mapElements(request.Topics, func(topic kmsg.FetchRequestTopic) kmsg.FetchResponseTopic {
			deny := func(requested kmsg.FetchRequestTopicPartition) kmsg.FetchResponseTopicPartition {
				result := kmsg.NewFetchResponseTopicPartition()
				result.Partition, result.HighWatermark, result.ErrorCode, result.RecordBatches = requested.Partition, noValue, topicCode, []byte{}
				return result
			}
			return kmsg.FetchResponseTopic{Topic: topic.Topic, TopicID: topic.TopicID, Partitions: mapElements(topic.Partitions, deny)}
		})}
	case *kmsg.InitProducerIDRequest:
		return &kmsg.InitProducerIDResponse{ErrorCode: kerr.ClusterAuthorizationFailed.Code, ProducerID: noValue, ProducerEpoch: noValue}
	case *kmsg.CreateTopicsRequest:
		return &kmsg.CreateTopicsResponse{Topics: mapElements(request.Topics, func(topic kmsg.CreateTopicsRequestTopic) kmsg.CreateTopicsResponseTopic {
			return kmsg.CreateTopicsResponseTopic{Topic: topic.Topic, ErrorCode: topicCode, ErrorMessage: message, NumPartitions: noValue, ReplicationFactor: noValue}
		})}
	case *kmsg.DeleteTopicsRequest:
		named := mapElements(request.TopicNames, func(name string) kmsg.DeleteTopicsRequestTopic { return kmsg.DeleteTopicsRequestTopic{Topic: &name} })
		return &kmsg.DeleteTopicsResponse{Topics: mapElements(append(named, request.Topics...), func(topic kmsg.DeleteTopicsRequestTopic) kmsg.DeleteTopicsResponseTopic {
			return kmsg.DeleteTopicsResponseTopic{Topic: topic.Topic, TopicID: topic.TopicID, ErrorCode: topicCode, ErrorMessage: message}
		})}
	case *kmsg.CreatePartitionsRequest:
		return &kmsg.CreatePartitionsResponse{Topics: mapElements(request.Topics, func(topic kmsg.CreatePartitionsRequestTopic) kmsg.CreatePartitionsResponseTopic {
			return kmsg.CreatePartitionsResponseTopic{Topic: topic.Topic, ErrorCode: topicCode, ErrorMessage: message}
		})}
	case *kmsg.DeleteRecordsRequest:
		return &kmsg.DeleteRecordsResponse{Topics: mapElements(request.Topics, func(topic kmsg.DeleteRecordsRequestTopic) kmsg.DeleteRecordsResponseTopic {
			deny := func(requested kmsg.DeleteRecordsRequestTopicPartition) kmsg.DeleteRecordsResponseTopicPartition {
				return kmsg.DeleteRecordsResponseTopicPartition{Partition: requested.Partition, LowWatermark: noValue, ErrorCode: topicCode}
			}
			return kmsg.DeleteRecordsResponseTopic{Topic: topic.Topic, Partitions: mapElements(topic.Partitions, deny)}
		})}
	case *kmsg.IncrementalAlterConfigsRequest:
		deny := func(resource kmsg.IncrementalAlterConfigsRequestResource) kmsg.IncrementalAlterConfigsResponseResource {
			return kmsg.IncrementalAlterConfigsResponseResource(denyResource(resource.ResourceType, resource.ResourceName, message))
		}
		return &kmsg.IncrementalAlterConfigsResponse{Resources: mapElements(request.Resources, deny)}
	case *kmsg.AlterConfigsRequest:
		return &kmsg.AlterConfigsResponse{Resources: mapElements(request.Resources, func(resource kmsg.AlterConfigsRequestResource) kmsg.AlterConfigsResponseResource {
			return denyResource(resource.ResourceType, resource.ResourceName, message)
		})}
	default:
		return buildGroupDenial(request)
	}
}

func buildGroupDenial(request kmsg.Request) kmsg.Response {
	code := kerr.GroupAuthorizationFailed.Code
	switch request := request.(type) {
	case *kmsg.OffsetCommitRequest:
		return &kmsg.OffsetCommitResponse{Topics: mapElements(request.Topics, func(topic kmsg.OffsetCommitRequestTopic) kmsg.OffsetCommitResponseTopic {
			deny := func(requested kmsg.OffsetCommitRequestTopicPartition) kmsg.OffsetCommitResponseTopicPartition {
				return kmsg.OffsetCommitResponseTopicPartition{Partition: requested.Partition, ErrorCode: code}
			}
			return kmsg.OffsetCommitResponseTopic{Topic: topic.Topic, Partitions: mapElements(topic.Partitions, deny)}
		})}
	case *kmsg.JoinGroupRequest:
		return &kmsg.JoinGroupResponse{ErrorCode: code, Generation: noValue, MemberID: request.MemberID}
	case *kmsg.SyncGroupRequest:
		return &kmsg.SyncGroupResponse{ErrorCode: code}
	case *kmsg.HeartbeatRequest:
		return &kmsg.HeartbeatResponse{ErrorCode: code}
	case *kmsg.LeaveGroupRequest:
		return &kmsg.LeaveGroupResponse{ErrorCode: code}
	case *kmsg.DeleteGroupsRequest:
		return &kmsg.DeleteGroupsResponse{Groups: mapElements(request.Groups, func(name string) kmsg.DeleteGroupsResponseGroup {
			return kmsg.DeleteGroupsResponseGroup{Group: name, ErrorCode: code}
		})}
	case *kmsg.OffsetDeleteRequest:
		return &kmsg.OffsetDeleteResponse{ErrorCode: code}
	default:
		return nil
	}
}

func denyResource(resourceType kmsg.ConfigResourceType, name string, message *string) kmsg.AlterConfigsResponseResource {
	kind := kerr.ClusterAuthorizationFailed
	if resourceType == kmsg.ConfigResourceTypeTopic {
		kind = kerr.TopicAuthorizationFailed
	}
	return kmsg.AlterConfigsResponseResource{ResourceType: resourceType, ResourceName: name, ErrorCode: kind.Code, ErrorMessage: message}
}

func mapElements[Input, Output any](inputs []Input, convert func(Input) Output) []Output {
	outputs := make([]Output, len(inputs))
	for index, input := range inputs {
		outputs[index] = convert(input)
	}
	return outputs
}
